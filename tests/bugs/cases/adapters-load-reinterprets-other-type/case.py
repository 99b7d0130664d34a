"""Bug: `load_fields` reinterprets the bytes of a saved array of another type.

Trigger: a `uint8`, date or structure field is saved, and loaded into a field of another small or untyped dtype of the
same size. The control loads each into a field of its own dtype.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_loads(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("load_types.py"), "control" if scenario.is_control else "trigger"]
    result = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    require(result.status == 0, result.describe_result())
    return not result.output, "the saved values or a refusal", result.output.splitlines()


run_scenario(check_loads)
