"""Bug: Python's `save_fields` truncates an attribute that is a NumPy array of one value or an xarray scalar: 3600.75
is saved as 3600.

Trigger: `save_fields(path, fields, {"time": np.array(3600.75)})`. That is the type of `dataset["time"][-1].values`.
`dataset["level"].max()` (2.75 gives 2), `np.array([0.5])` (0), `np.longdouble` and `Fraction` are truncated too. By
reading, so are the attributes of a `StoredField`, such as `scale_factor` and `_FillValue`. The control passes a
`float`.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINE = "time 3600.75"


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("restart.py"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    line = actual.output.strip()
    return line in (EXPECTED_LINE, "refused"), f"{EXPECTED_LINE!r} or a refusal", repr(line)


run_scenario(check_scenario)
