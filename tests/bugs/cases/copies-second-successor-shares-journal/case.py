"""Bug: Two copies of a deleted run directory share its journal, which `--overwrite` of one of them removes.

Trigger: The run directories are on another file system. The first copy is extended, which makes it the owner. The
second must be refused, and so must a backup of the first that is restored at its path after an `--overwrite`.

Control: The first copy is not overwritten before the backup is restored.
"""

import shutil

from harness.processes import Process, require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_tree, write_tree
from harness.verdict import Verdict

INITIAL_FILES = {"summary.txt": "earlier results\n"}


def check_copies(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("rotating_member.py")]
    _, expected_files = scenario.run_reference([*program, 10, 1], INITIAL_FILES)
    scratch_directory = scenario.create_directory("scratch")
    run_checked("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    write_tree(scenario.enter_directory("case"), INITIAL_FILES)
    original, first, second, backup = (scratch_directory / name for name in ("original", "first", "second", "backup"))

    def run_member(run_directory: object, step_count: int, *options: str) -> Process:
        arguments = ["--quiet", "--workers", 1, "--run-directory", run_directory, *options]
        return scenario.run_reprise("run", *arguments, "--", *program, step_count, 1)

    require(run_member(original, 6).status == 0, "the first run failed")
    run_checked("cp", "-a", original, second)
    original.rename(first)
    require(run_member(first, 8, "--resume").status == 0, "the moved run directory was refused")
    extension = run_member(second, 9, "--resume")
    if extension.status != 1 or f"cannot resume a copy of {first}" not in extension.error:
        return False, "a refusal of the second copy", extension.describe_result()
    run_checked("cp", "-a", first, backup)
    if not scenario.is_control:
        require(run_member(first, 3, "--overwrite").status == 0, "the overwriting run failed")
        expected_files = read_tree(".")
    shutil.rmtree(first)
    backup.rename(first)
    extension = run_member(first, 10, "--resume")
    is_refused = extension.status == 1 and "--overwrite of another copy of this run directory" in extension.error
    is_right = (extension.status == 0 if scenario.is_control else is_refused) and read_tree(".") == expected_files
    return is_right, f"a refusal and {expected_files}", f"{extension.describe_result()} and {read_tree('.')}"


run_scenario(check_copies)
