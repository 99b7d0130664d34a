"""Bug: `load_fields` accepts differently packed values if the store lacks one of the field's packing attributes.

Trigger: the store has `scale_factor` 0.5 and no `add_offset`, which means 0. The field has `scale_factor` 0.5 and
`add_offset` 273. The control's store has an explicit `add_offset` of 0, and is refused.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINE = "temperature 280.0"


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("packed.py"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    line = actual.output.strip()
    return line in (EXPECTED_LINE, "refused"), f"{EXPECTED_LINE!r} or a refusal", repr(line)


run_scenario(check_scenario)
