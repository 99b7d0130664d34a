"""Bug: Missing values with xarray's default encoding load as NaN, although the field has a `_FillValue`.

Trigger: `Dataset.to_zarr` with no encoding, which gives floats the `_FillValue` NaN, and `load_fields` with
`attributes={"_FillValue": -999.0}`. The control encodes the same data with the `_FillValue` 1e20.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_LINE = "[5.0, -999.0]"


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("depth.py"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    line = actual.output.strip()
    return select_outcome(line == EXPECTED_LINE, line == "refused"), repr(EXPECTED_LINE), repr(line)


run_scenario(check_scenario)
