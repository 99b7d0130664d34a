"""Bug: A recovery, or `--output-location local`, changes the order of the modification times that the program sees.

Trigger: `main` sorts its own files and outputs by time, and rank 0 is killed afterwards. The outputs keep the times of
the first epoch, while the fast-forward writes the other files at the present time, within one tick of the clock.
"""

import os

from harness.comparison import run_program
from harness.processes import Process
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

ORDER = "2-dated 9-main 8-task 7-task 6-main 5-main 4-store 3-directory 1-task 0-main"


def check_order(scenario: Scenario) -> Verdict:
    gate = scenario.create_unique_path("gate")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    command = [PYTHON, scenario.copy_source("newest_files.py"), gate]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_named_checkpoint(run_directory, "written")
        if not scenario.is_control:
            scenario.signal_program(run_directory, 0)
        gate.touch()

    actual = []
    for location in ["shared"] if scenario.is_control else ["shared", "coordinator", "local"]:
        gate.unlink(missing_ok=True)
        result = run_program(scenario, command, f"--nodes 2 --output-location {location}", None, kill_rank_zero, 60)
        actual.append(read_text(result.directory / "order.log").replace("restart-", ""))
    expected = [f"{ORDER} True\n{ORDER} 00-task True\n"] * len(actual)
    return actual == expected, expected, actual


run_scenario(check_order)
