"""Runs a Python program that compares its own results with a reference."""

from .processes import require
from .scenario import PYTHON, Scenario
from .verdict import Verdict

EXPECTED_OUTPUT = "0 results differ\n"


def check_reported_differences(scenario: Scenario) -> Verdict:
    """Runs the case's model.py with the argument `trigger` or `control`. Its last line counts the wrong results."""
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 2", command, scenario.create_directory("work"), 120)
    require(actual.status == 0, actual.describe_result())
    return actual.output == EXPECTED_OUTPUT, EXPECTED_OUTPUT, actual.output
