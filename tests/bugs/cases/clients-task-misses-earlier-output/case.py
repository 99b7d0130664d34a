"""Bug: A task that reads the output file of an earlier task gets a stale version, or none.

Trigger: in each step one task writes the declared output `boundary.txt`, and the next launch opens it. No fault.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_nesting(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("nesting.py"), "stat" if scenario.is_control else "pipeline"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    return actual.result == (0, "level [15.0, 15.0]\n"), "status 0, 'level [15.0, 15.0]'", actual.describe_result()


run_scenario(check_nesting)
