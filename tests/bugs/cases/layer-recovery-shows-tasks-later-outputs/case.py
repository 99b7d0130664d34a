"""Bug: In a recovery, repeated tasks see the outputs that the failed epoch has published after them (status 0).

Trigger: In each step, a task tests whether the output of that step exists, and a later task writes it. A program is
killed 5 or more steps after the checkpoint.

Control: No fault.
"""

from harness.processes import require, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "found 0\n"


def check_recovery(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    command = [PYTHON, scenario.copy_source("model.py")]
    process = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 1000", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    wait_until((directory / "out/45").exists, "the output of step 45")
    if not scenario.is_control:
        scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(60)
    require(scenario.is_control or scenario.query_status(directory / "run")["epoch"] > 1, "the run did not recover")
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.output or actual.error


run_scenario(check_recovery)
