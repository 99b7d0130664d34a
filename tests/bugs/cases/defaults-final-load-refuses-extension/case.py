"""Bug: A finished run cannot be extended, although it has requested a checkpoint directly after its last step.

Trigger: It then calls `load_fields` for a comparison. That requests a checkpoint too, which displaces the program's.

Control: It loads the store before its steps.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_extension(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    first_run = scenario.complete_run("--nodes 2 --workers 1", [*command, 10], directory)
    require(first_run.status == 0, f"the first run failed: {first_run.describe_result()}")
    longer_run = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 20], directory)
    outcome = select_outcome(longer_run.result == (0, "[20. 20.]\n"), longer_run.status == 1)
    return outcome, "status 0 and [20. 20.]", longer_run.describe_result()


run_scenario(check_extension)
