"""Bug: Python tasks that import netCDF4 themselves, after they have run before, enter libnetcdf concurrently.

Trigger: the first import is in a long task, with several workers. In the control, the program imports it first.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_run(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("write_tiles.py"), "control" if scenario.is_control else "trigger"]
    result = scenario.complete_run("--nodes 1 --workers 4", command, scenario.create_directory("work"))
    return result.result == (0, "finished\n") and "signal" not in result.error, "status 0", result.describe_result()


run_scenario(check_run)
