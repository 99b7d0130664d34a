"""Bug: A recovery refuses an open input that has grown since the checkpoint, although the program never reads it again.

Trigger: the file grows after the last checkpoint, and the program is killed. The control omits the kill.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_recovery(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario, {"table.txt": "1"})
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("saved")
    with open(run.working_directory / "table.txt", "a") as table:
        table.write("2")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    expected_lines = ["saved", "1"]
    outcome = select_outcome((status, lines) == (0, expected_lines), status == 1)
    return outcome, expected_lines, format_outcome(run, status, lines)


run_scenario(check_recovery)
