"""Bug: `reprise export` writes a field of a grid with the local stencil as one flat list of its padded tiles.

Promise: P9, G5 (a grid's store loads under any tile counts).
Trigger: the stencil is "local". The array has 80 values for 4 by 6 cells, so neither xarray nor `load_fields` can place
them. `save_fields` writes the same field with its shape.
Cause: such a field has no axes in the checkpoint, so get_shape (src/cli/export_command.cpp) takes it for flat.
Control: the stencil is "box".
"""

import numpy as np
import zarr
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_export(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    command = [PYTHON, scenario.copy_source("model.py"), "box" if scenario.is_control else "local"]
    run = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    require(run.status == 0, run.describe_result())
    export = scenario.run_reprise("export", "--run-directory", "run", "state.zarr", cwd=directory)
    require(export.status == 0, export.describe_result())
    flux = zarr.open_group(str(directory / "state.zarr"), mode="r")["flux"][:]
    return np.array_equal(flux, np.arange(24).reshape(4, 6)), "the cells in the shape (4, 6)", f"the shape {flux.shape}"


run_scenario(check_export)
