"""Bug: On nodes other than rank 0, `cp` in a task skips an output: "replaced while being copied".

Trigger: `main` has looked up the output before the launch. No fault.

Control: no look-up.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_copy(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("copy_model.py"), "none" if scenario.is_control else "stat"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 3 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_copy)
