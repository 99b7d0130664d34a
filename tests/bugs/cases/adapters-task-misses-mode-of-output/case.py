"""Bug: a task sees an output's first mode, although the program has changed it before the task's launch.

Trigger: a later launch declares the same path while outputs are asynchronous. The control omits that launch.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mode(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    result = scenario.complete_run("--nodes 1 --workers 1", command, scenario.create_directory("work"), 100)
    require(result.status == 0, result.describe_result())
    return result.output.strip() == "0o700", "0o700", result.output.strip()


run_scenario(check_mode)
