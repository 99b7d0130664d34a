"""Bug: After a recovery, the directories that `cp -a` or `tar -x` has created have the mode 0700 instead of 0755.

Trigger: the job script runs `mv case previous && cp -a previous case`.
Rank 0 is killed after a checkpoint. The journal has recorded the first mode of each copy under its path,
and `DirectoryAttributes::get_proxy` applies that to the original at the same path.
"""

from pathlib import Path

from harness.comparison import Result, run_program, run_reference_program
from harness.processes import Process
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_cases(directory: Path) -> None:
    write_tree(directory, {"case/output/notes.txt": "previous\n"})


def list_modes(result: Result) -> list[str]:
    return [oct((result.directory / name).stat().st_mode & 0o777) for name in ("case", "case/output")]


def check_modes(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", f"mv case previous && cp -a previous case && {PYTHON} {scenario.copy_source('model.py')}"]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory)
        scenario.signal_program(run_directory, 0)

    expected_modes = list_modes(run_reference_program(scenario, command, prepare=write_cases))
    actual = run_program(scenario, command, "--nodes 2", write_cases, None if scenario.is_control else kill_rank_zero)
    return (
        (actual.status, list_modes(actual)) == (0, expected_modes),
        f"status 0 and the modes {expected_modes}",
        f"status {actual.status} and the modes {list_modes(actual)}",
    )


run_scenario(check_modes)
