"""Bug: A recovery finds a file for which the program has waited in vain, and contradicts the printed line.

Trigger: `main` polls for a file, gives up and says so. The file appears, and the program is killed before its next
launch. The control omits the kill.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    run.start_launcher(["--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py"), gate])
    run.wait_for_line("found False")
    (run.working_directory / "observations.txt").touch()
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    return (status, lines) == (0, ["found False", "level 0.0"]), "the level 0.0", f"status {status}, {lines}"


run_scenario(check_lines)
