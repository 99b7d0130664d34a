"""Bug: A new copy of a run directory continues with the journal fork of a deleted copy that had the same path.

Trigger: no fault. The run directories are on another file system than the working directory. A copy runs beside its
original, and is deleted. The original finishes. It is copied to the same path again, and that copy is extended alone.

Its fast-forward finds no record of the rotations of summary.txt, and repeats them over the earlier results.

Control: The second copy has another path.
"""

import shutil

from harness.processes import Process, require, run_checked, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text, write_tree
from harness.verdict import Verdict, select_outcome

INITIAL_FILES = {"summary.txt": "earlier results\n"}


def check_second_copy(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("rotating_member.py")]
    expected_lines, expected_files = scenario.run_reference([*program, 90, 1], INITIAL_FILES)
    scratch_directory = scenario.create_directory("scratch")
    run_checked("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    write_tree(scenario.enter_directory("case"), INITIAL_FILES)

    def start_member(name: str, step_count: int, member: int, *options: str) -> Process:
        arguments = ["--quiet", "--workers", 1, "--run-directory", scratch_directory / name, *options]
        return scenario.start_reprise("run", *arguments, "--", *program, step_count, member)

    def require_success(process: Process) -> None:
        require(process.wait_for_exit().status == 0, f"a run of the set-up failed: {process.describe_result()}")

    require_success(start_member("original", 3, 0))
    run_checked("cp", "-a", scratch_directory / "original", scratch_directory / "copy")
    original = start_member("original", 80, 1, "--resume-from", "spin-up")
    wait_until(lambda: "step 4 " in original.output, "step 4 of the original")
    require_success(start_member("copy", 10, 2, "--resume-from", "spin-up"))
    require_success(original)
    shutil.rmtree(scratch_directory / "copy")
    name = "other-copy" if scenario.is_control else "copy"
    run_checked("cp", "-a", scratch_directory / "original", scratch_directory / name)
    extension = start_member(name, 90, 1, "--resume").wait_for_exit()
    differences = {path: read_text(path) for path, data in expected_files.items() if read_text(path) != data.decode()}
    is_exact = extension.status == 0 and extension.output.splitlines()[-1:] == expected_lines[-1:] and not differences
    expected = f"status 0, {expected_lines[-1:]} and the files of a direct run"
    return select_outcome(is_exact, extension.status == 1), expected, f"{extension.describe_result()}; {differences}"


run_scenario(check_second_copy)
