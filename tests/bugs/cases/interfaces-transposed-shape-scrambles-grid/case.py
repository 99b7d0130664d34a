"""Bug: Dimensions in another order than the grid's scramble the array in a store, a history or a loaded field.

Promise: G5 and O13 (another shape is refused), R13, O12.
Trigger: a C program creates a grid with the axes {x, y}, and describes its field in the same order, as "x=4 y=2".
`reprise_save_fields` and `reprise_append_fields` write wrong values at (x, y), and `reprise_load_fields` reads a NetCDF
variable depth(x, y) into the wrong cells, all with status 0. `load_forcing` refuses that shape.
Cause: describe_field (src/runtime/store_layout.cpp) compares only the element count with that of the grid.
Control: the dimensions are "y=2 x=4".
"""

import netCDF4
import numpy as np
import xarray
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

DEPTHS = np.array([[0, 1, 2, 3], [10, 11, 12, 13]], float)


def check_calls(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.c")
    names, dimensions = (("y", "x"), "y=2 x=4") if scenario.is_control else (("x", "y"), "x=4 y=2")
    wrong_results = {}
    for call in "save", "append", "load":
        directory = scenario.create_directory(call)
        with netCDF4.Dataset(directory / "depth.nc", "w") as dataset:
            dataset.createDimension("x", 4)
            dataset.createDimension("y", 2)
            dataset.createVariable("depth", "f8", names)[:] = DEPTHS if scenario.is_control else DEPTHS.T
        run = scenario.complete_run("--nodes 2 --workers 1", [program, call, dimensions], directory)
        if run.status == 1 and "shape" in run.error and not scenario.is_control:
            continue
        if run.status != 0:
            wrong_results[call] = run.describe_result()
            continue
        depths = xarray.open_zarr(directory / "depth.zarr", chunks=None).depth.squeeze().transpose("y", "x").values
        if not np.array_equal(depths, DEPTHS):
            wrong_results[call] = depths.tolist()
    return not wrong_results, f"{DEPTHS.tolist()} or a refusal", wrong_results or "that"


run_scenario(check_calls)
