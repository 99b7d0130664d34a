"""Bug: A recovery finds a file for which the program has waited in vain until a deadline, and contradicts its line.

Trigger: the file appears after the wait, and the program is killed before its next launch. The repeat makes more
attempts in the same time. The control omits the kill.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    gates = scenario.create_directory("gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("found False")
    (run.working_directory / "observations.txt").touch()
    (gates / "fast").touch()
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    (gates / "continue").touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    is_right = (status, lines) == (0, ["found False", "level 0.0"]) or (status == 1 and not scenario.is_control)
    return is_right, "the level 0.0, or a stop", f"status {status}, {lines}"


run_scenario(check_lines)
