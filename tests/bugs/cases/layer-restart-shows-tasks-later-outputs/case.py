"""Bug: After the restart for synchronous outputs, tasks see the outputs of later launches (no fault, status 0).

Trigger: In each step, a task tests whether the output of that step exists and counts the files in `out`; a later task
writes that output. At the end, a task reads an output, so the run restarts with synchronous outputs.

Control: No task reads an output, so the run does not restart.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "0 1 2 3 4\n4\n"


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_output)
