"""Bug: a slow node opens rank 0's copy of an input, which still has the original's size and time, and reads new data.

Trigger: the node opens the file between the copy and its first change. In the control, it does not wait for the copy.
"""

import os
from pathlib import Path

from harness.comparison import run_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def create_input(directory: Path) -> None:
    (directory / "level").write_text("old")


def check_scenario(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.create_directory("gates").resolve())
    command = [PYTHON, scenario.find_source("program.py"), "control" if scenario.is_control else "trigger"]
    result = run_program(scenario, command, "--nodes 2", create_input)
    return result.status == 0, "status 0", f"status {result.status} {result.error[-200:]}"


run_scenario(check_scenario)
