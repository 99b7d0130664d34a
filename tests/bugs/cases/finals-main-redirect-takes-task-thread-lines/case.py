"""Bug: The lines of a task's thread go to the `redirect_stdout` target of `main`, not that of the task (status 0).

Trigger: `main` enters a redirection after the task has entered its own. Control: `main` does not redirect.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def compare_results(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 1 --workers 3", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(compare_results)
