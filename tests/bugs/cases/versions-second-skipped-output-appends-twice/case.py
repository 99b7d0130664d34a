"""Bug: A recovery appends twice to the path of a skipped launch, if an earlier launch with that path was skipped too.

Trigger: A checkpoint lies between the two launches. The program is killed after its append. The control omits the kill.
"""

import os

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTCOME = "status 0, ['checked']"


def check_recovery(scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    run = LocalRun(scenario)
    command = [PYTHON, scenario.copy_source("model.py"), barrier]
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 1000], command)
    wait_until((barrier / "reached").exists, "the barrier")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    (barrier / "open").touch()
    actual = format_outcome(run, run.wait_for_exit(), (run.working_directory / "alarm.txt").read_text().split())
    return actual == EXPECTED_OUTCOME, EXPECTED_OUTCOME, actual


run_scenario(check_recovery)
