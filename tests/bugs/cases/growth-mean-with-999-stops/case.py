"""Bug: A mean stops the run although its fill value is below all valid samples of the cell.

Trigger: A cell has the fill value -1e20 or -1 in one sample, and a valid 999.0 in another. The control has 999.5.
"""

import zarr

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_means(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    for fill_value in [-1e20, -1.0]:
        run = LocalRun(scenario)
        samples = [998.5, 999.5 if scenario.is_control else 999.0, fill_value, 1000.0]
        if run.run_to_end(["--nodes", 1], [PYTHON, model, fill_value, *samples]) != 0:
            return Outcome.STOPS, f"the mean {fill_value}", run.read_error()
        value = zarr.open(str(run.working_directory / "history.zarr"), "r")["pressure"][0, 0]
        if value != fill_value:
            return False, f"the mean {fill_value}", value
    return True, "missing means", "missing means"


run_scenario(check_means)
