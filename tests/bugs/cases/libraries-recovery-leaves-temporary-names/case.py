"""Bug: A temporary file or symbolic link of a killed rank 0 stays in the working directory after a successful run.

Trigger: `main` writes `restart.tmp.PID` and renames it, and rank 0's program is killed in between.

Control: no fault.
"""

import os

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_names(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0.3], [PYTHON, scenario.copy_source("restart_model.py")])
    if not scenario.is_control:
        wait_until(lambda: run.get_checkpoint_position() >= 3, "a checkpoint after 3 tasks")
        run.kill_program(0)
    status = run.wait_for_exit()
    names = ["latest.txt", "restart.txt"]
    expected = (names, [str(names)])
    actual = (sorted(os.listdir(run.working_directory)), run.read_lines())
    return (status, actual) == (0, expected), f"status 0, {expected}", format_outcome(run, status, actual)


run_scenario(check_names)
