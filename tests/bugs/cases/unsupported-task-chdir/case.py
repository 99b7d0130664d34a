"""Bug: The run stops when a task creates a scratch directory and enters it, on a node with several workers.

Trigger: The nodes have three workers. The control has one.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_members(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("legacy_members.py")]
    expected = scenario.run_sequential(command)
    options = f"--nodes 2 --workers {1 if scenario.is_control else 3}"
    actual = scenario.complete_run(options, command, scenario.create_directory("parallel"))
    outcome = select_outcome(actual.result == expected.result, actual.status == 1)
    return outcome, expected.describe_result(), actual.describe_result()


run_scenario(check_members)
