"""Bug: In a mean, the land cells that a `missing_value` marks become data: xarray averages 1e20 into the sea level.

Promise: H4, O12.
Trigger: a field of single precision has 1e20 on land, and the attribute `missing_value`, as MOM and GrADS use. Its
snapshot is masked, and its mean in the same record is not. The status is 0.
Cause: convert_elements (src/runtime/append_fields.cpp) restores only the `_FillValue` after the division.
Control: the attribute is `_FillValue`.
"""

import xarray
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mean(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    command = [PYTHON, scenario.copy_source("model.py"), "_FillValue" if scenario.is_control else "missing_value"]
    run = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    require(run.status == 0, run.describe_result())
    history = xarray.open_zarr(directory / "history.zarr", chunks=None)
    actual = [float(history[name].mean()) for name in ("level", "mean_level")]
    return actual == [2, 2], "the averages [2, 2] of the snapshot and the mean", actual


run_scenario(check_mean)
