"""Bug: In a task, fstat and stat give different inodes for one file that `main` has written (status 0).

Trigger: The task reads 100 such files between the two calls.

Control: It reads 10.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "10" if scenario.is_control else "100"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    return actual.result == (0, "True\n"), "status 0, 'True'", actual.describe_result()


run_scenario(check_output)
