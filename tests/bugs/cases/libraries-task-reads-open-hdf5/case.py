"""Bug: A task cannot read an HDF5 file that `main` has flushed and keeps open, although it can with --sequential.

Trigger: `main` creates the file with `libver="latest"`, and a task opens it for reading. No fault.

Control: `main` closes the file before the launch.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_history(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("history_model.py"), "closed" if scenario.is_control else "open"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    outcome = select_outcome(actual.result == expected.result, actual.status == 1)
    return outcome, expected.describe_result(), actual.describe_result()


run_scenario(check_history)
