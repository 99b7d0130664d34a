"""Bug: `--overwrite` removes the journal of a copy of the run directory that has never been resumed.

Trigger: The run directories are on another file system. The copy's extension repeats the rotations of summary.txt.
It must be refused, and leave the files alone.

Control: The original is deleted instead, so the copy succeeds it.
"""

import shutil

from harness.processes import Process, require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_tree, write_tree
from harness.verdict import Verdict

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
    if scenario.is_control:
        shutil.rmtree(scratch_directory / "original")
    else:
        require(run_member("original", 3, "--overwrite").status == 0, "the second run failed")
        expected_files = read_tree(".")
    extension = run_member("copy", 80, "--resume")
    is_refused = extension.status == 1 and "--overwrite of another copy of this run directory" in extension.error
    is_right = (extension.status == 0 if scenario.is_control else is_refused) and read_tree(".") == expected_files
    return is_right, f"a refusal and {expected_files}", f"{extension.describe_result()} and {read_tree('.')}"


run_scenario(check_copy)
