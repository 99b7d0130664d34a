"""Bug: `--overwrite` removes the journal of a copy of the run directory that has never been resumed.

Trigger: The run directories are on another file system. The copy's extension repeats the rotations of summary.txt.

Control: The original is not overwritten.
"""

from harness.processes import Process, require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text, write_tree
from harness.verdict import Verdict, select_outcome

INITIAL_FILES = {"summary.txt": "earlier results\n"}


def check_copy(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("rotating_member.py")]
    _, expected_files = scenario.run_reference([*program, 80, 1], INITIAL_FILES)
    scratch_directory = scenario.create_directory("scratch")
    run_checked("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    write_tree(scenario.enter_directory("case"), INITIAL_FILES)

    def run_member(name: str, step_count: int, *options: str) -> Process:
        arguments = ["--quiet", "--workers", 1, "--run-directory", scratch_directory / name, *options]
        return scenario.run_reprise("run", *arguments, "--", *program, step_count, 1, timeout_seconds=90)

    require(run_member("original", 78).status == 0, "the first run failed")
    run_checked("cp", "-a", scratch_directory / "original", scratch_directory / "copy")
    require(scenario.is_control or run_member("original", 3, "--overwrite").status == 0, "the second run failed")
    extension = run_member("copy", 80, "--resume")
    paths = [path for path, data in expected_files.items() if read_text(path) != data.decode()]
    outcome = select_outcome(extension.status == 0 and not paths, extension.status == 1)
    return outcome, "status 0 and the files of a direct run", f"status {extension.status}; {paths} differ"


run_scenario(check_copy)
