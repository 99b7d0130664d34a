"""Bug: The run fails if `main` updates a file above 64 KiB that an unfinished task is to read.

Trigger: in each step `main` opens a NetCDF file of 160 kB with `r+`, updates and closes it, and launches tasks that
read it.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_update(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("update_flux.py"), "1000" if scenario.is_control else "20000"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_update)
