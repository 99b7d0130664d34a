"""Bug: `runtime.write(field[...], dataset["depth"])` stores the fill value of masked cells as data.

Trigger: the values are a `netCDF4.Variable`, whose `__array__` returns a masked array, as `dataset["depth"][:]`
(the control) does.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mask(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("load_depth.py"), "slice" if scenario.is_control else "variable"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    return (
        actual.output in ("[1.0, nan, 3.0, 4.0]\n", "refused\n"),
        "[1.0, nan, 3.0, 4.0] or a refusal",
        actual.output.strip(),
    )


run_scenario(check_mask)
