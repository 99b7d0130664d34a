"""Bug: A run whose outputs match its forcing pattern succeeds without a restart, but cannot be resumed or extended.

Promise: P1, P3, K2.
Trigger: the history lies beside the forcing, as the snapshots of `coastal --wind-field '*.nc' --output-directory .`
do. After a restart, the run stops with: 'data/history.zarr': it has no array "u10".
Cause: each process expands the pattern at its first task (src/forcing/forcing_series.cpp), and then finds the outputs.
Control: the history is in another directory.
"""

import numpy as np
import xarray
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_extension(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    times = ("time", np.arange(10.0), {"units": "seconds since 1970-01-01"})
    dataset = xarray.Dataset({"u10": (("time", "x"), np.outer(np.arange(10.0), np.ones(4)))}, {"time": times})
    dataset.to_zarr(directory / "data/wind.zarr")
    command = [PYTHON, scenario.copy_source("model.py"), "history.zarr" if scenario.is_control else "data/history.zarr"]
    first = scenario.complete_run("--nodes 2 --workers 1", [*command, 3], directory)
    require(first.status == 0, f"the first run has failed: {first.describe_result()}")
    second = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 6], directory)
    outcome = select_outcome(second.result == (0, "6.0\n"), second.status == 1)
    return outcome, "the wind 6.0", f"status {second.status}: {second.output} {second.error[-200:]}"


run_scenario(check_extension)
