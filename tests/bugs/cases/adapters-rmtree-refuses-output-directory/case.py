"""Bug: `shutil.rmtree` fails on a directory that an output has created, since its inode number changes during the call.

Trigger: the program removes the directory soon after the launch. In the control, it first waits for the output.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_removals(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    result = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("work"), 100)
    require(result.status == 0, result.describe_result())
    return not result.output, "no error", result.output.splitlines()[:2]


run_scenario(check_removals)
