"""Bug: A SQLite query in a task ends the run while `main` has an open transaction.

Trigger: `pragma synchronous=off` and an uncommitted insert in `main`, and a `select` in a task. No fault.

Control: `pragma synchronous=full`.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_database(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("database_model.py"), "full" if scenario.is_control else "off"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    outcome = select_outcome(actual.result == expected.result, actual.status == 1)
    return outcome, expected.describe_result(), actual.describe_result()


run_scenario(check_database)
