"""Bug: One task enters a directory and a later task returns, but `main` ends up in the first task's directory.

The task between them reads the wrong file too. There is no fault, and the status is 0.

Trigger: three dependent tasks (enter, read, return) are launched without a wait between them, with two workers.
Control: one worker.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def compare_results(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    options = f"--nodes 1 --workers {1 if scenario.is_control else 2}"
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run(options, command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(compare_results)
