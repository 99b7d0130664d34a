"""Bug: A repeated task finds the file that its first run has created, and takes it for an earlier state.

Trigger: a task increments a counter that does not exist yet, and the program is killed. The control omits the kill.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_count(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("updated")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    actual = run.wait_for_exit(), run.read_files()["counts.bin"][0]
    return actual == (0, 1), "status 0 and the count 1", actual


run_scenario(check_count)
