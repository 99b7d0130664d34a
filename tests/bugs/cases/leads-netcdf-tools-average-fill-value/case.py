"""Bug: Programs on libnetcdf, such as netCDF4, CDO and NCO, take the fill values of a store or a history for data. The
mean of three cells of 1 and one of land is -2499, with no message.

Promises: G4, O12, although the manual names only xarray as a reader.
Trigger: A field with the `_FillValue` -9999 has one such cell, and libnetcdf reads the store. The control has no such
cell.
Cause: format_metadata (src/zarr/metadata.cpp:378) moves `_FillValue` to the `fill_value` of .zarray, as xarray does.
libnetcdf shows the attribute only if .zattrs has it too.
"""

import netCDF4
from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mask(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    status = run.run_to_end(
        ["--nodes", 2], [PYTHON, scenario.copy_source("model.py"), 1 if scenario.is_control else -9999]
    )
    require(status == 0, f"the run failed: {run.read_error()}")
    with netCDF4.Dataset(f"file://{run.working_directory}/state.zarr#mode=zarr,file") as dataset:
        mean = float(dataset["height"][:].mean())
    return mean == 1, "the mean 1", mean


run_scenario(check_mask)
