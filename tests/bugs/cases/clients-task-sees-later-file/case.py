"""Bug: A task finds a file that `main` creates only after the task's launch.

Trigger: tasks use `observations.txt` if it exists; `main` creates it on every third day and removes it after that
day's launch.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("observations.py"), "wait" if scenario.is_control else "pipeline"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_result)
