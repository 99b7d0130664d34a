"""Bug: A read-only SQLite query in a task ends the run if `main` has the database open in WAL mode.

Trigger: `pragma journal_mode=wal` in `main`, and a `select` through a `mode=ro` connection in a task. No fault.

Control: the journal mode `delete`.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_database(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("database_model.py"), "delete" if scenario.is_control else "wal"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    outcome = select_outcome(actual.result == expected.result, actual.status == 1)
    return outcome, expected.describe_result(), actual.describe_result()


run_scenario(check_database)
