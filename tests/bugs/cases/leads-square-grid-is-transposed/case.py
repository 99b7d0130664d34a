"""Bug: The store of a square grid is transposed if the program names its dimensions in the other order.

Trigger: the grid's axes are y and x, and the field's dimensions x and y. The control names y and x.
"""

import xarray

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import sys, reprise
runtime = reprise.Runtime()
depth = runtime.create_field("depth", runtime.create_grid([reprise.GridAxis(2, 1)] * 2))
depth[:] = [[0, 1], [10, 11]]
runtime.save_fields("depth.zarr", {"depth": reprise.StoredField(depth, sys.argv[1:])})
"""


def check_store(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    run = scenario.complete_run("--nodes 1", [PYTHON, "-c", MODEL, *("yx" if scenario.is_control else "xy")], directory)
    if run.status != 0:
        return not scenario.is_control and "dimensions" in run.error, "a refusal", run.describe_result()
    depth = float(xarray.open_zarr(directory / "depth.zarr", chunks=None).depth.isel(y=1, x=0))
    return depth == 10, "the depth 10 at y=1 and x=0", depth


run_scenario(check_store)
