"""Bug: A run fails or crashes if `main` calls netCDF4, which releases the GIL, while a Python task does.

Trigger: several workers. Control: one worker.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_run(scenario: Scenario) -> Verdict:
    options = f"--nodes 1 --workers {1 if scenario.is_control else 2}"
    command = [PYTHON, scenario.copy_source("model.py")]
    result = scenario.complete_run(options, command, scenario.create_directory("work"), 60)
    return result.result == (0, "total 9900.0\n"), "total 9900.0", result.describe_result()


run_scenario(check_run)
