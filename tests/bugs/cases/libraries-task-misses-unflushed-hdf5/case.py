"""Bug: A task reads an old state of an HDF5 file that `main` keeps open, and the result differs from --sequential.

Trigger: `main` appends to a dataset without a flush, launches a task that opens the file, and waits for it. No fault.

Control: a flush before each launch.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_history(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("history_model.py"), "flush" if scenario.is_control else "none"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_history)
