"""Bug: A task reads rows that `main` appends after the task's launch.

Trigger: in each step `main` opens `gauge.txt` with mode `a`, writes a row, closes it, and launches tasks that read
the last row.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("gauge.py"), "rewrite" if scenario.is_control else "append"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_result)
