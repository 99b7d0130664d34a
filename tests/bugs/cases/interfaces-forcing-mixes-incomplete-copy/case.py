"""Bug: If one machine's copy of a Zarr forcing store is incomplete or outdated, its tiles get other values: status 0.

Promise: K19 (nodes with different input files are refused), R1, H8.
Trigger: on separate disks, the copy on the last machine lacks a chunk, as after an interrupted transfer, or has an
earlier version of the store. The wind is then NaN or the old one on that machine's tiles. `load_fields` compares the
chunks with those of rank 0, and `load_forcing` does not.
Cause: only files that several nodes read are compared, and each chunk is read by the node of its tiles alone
(src/forcing/forcing_series.cpp, CachedChunk).
Control: all copies are equal.
"""

from pathlib import Path

import numpy as np
import xarray
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["[1.0, 1.0, 1.0]"]


def write_wind(path: Path, speed: float) -> None:
    times = ("time", np.arange(5.0), {"units": "seconds since 1970-01-01"})
    dataset = xarray.Dataset({"u10": (("time", "x"), np.full((5, 3), speed))}, {"time": times})
    dataset.to_zarr(path, mode="w", encoding={"u10": {"chunks": (1, 1)}})


def check_copies(scenario: Scenario) -> Verdict:
    network = None
    wrong_results = {}
    for defect in ["none"] if scenario.is_control else ["incomplete", "outdated"]:
        cluster = Cluster(scenario, 3, network=network)
        network = cluster.network
        for index in range(3):
            path = cluster.get_working_directory(index) / "wind.zarr"
            write_wind(path, 7.0 if (index, defect) == (2, "outdated") else 1.0)
            if (index, defect) == (2, "incomplete"):
                (path / "u10/3.2").unlink()
        status = cluster.run_to_end([], [PYTHON, scenario.copy_source("model.py"), "wind.zarr"])
        is_refused = status == 1 and "wind.zarr" in cluster.read_error() and not scenario.is_control
        if not is_refused and (status, cluster.read_lines()) != (0, EXPECTED_LINES):
            wrong_results[defect] = format_outcome(cluster, status, cluster.read_lines())
    return not wrong_results, f"{EXPECTED_LINES} or a refusal", wrong_results or "that"


run_scenario(check_copies)
