"""Bug: If a forcing pattern matches other files on one machine, its tiles get other values, with status 0.

Promise: K19 (nodes with different input files are refused), R1, H8.
Trigger: on separate disks, the last machine lacks one of the NetCDF files. It has the records between those of the
other file, as the forecasts of ERA5 lie between its analyses, so that machine sees no gap and interpolates across it.
Cause: each process expands the pattern by itself (src/zarr/store_files.cpp, expand_pattern), and the lists are never
compared.
Control: all machines have both files.
"""

from pathlib import Path

import numpy as np
import xarray
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["[4.0, 4.0, 4.0]"]


def write_wind(path: Path, seconds: list[float], speed: float) -> None:
    times = ("time", seconds, {"units": "seconds since 1970-01-01"})
    xarray.Dataset({"u10": (("time", "x"), np.full((len(seconds), 3), speed))}, {"time": times}).to_netcdf(path)


def check_file_lists(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3)
    for index in range(3):
        write_wind(cluster.get_working_directory(index) / "wind-analyses.nc", [0.0, 2.0, 4.0], 1.0)
        if index != 2 or scenario.is_control:
            write_wind(cluster.get_working_directory(index) / "wind-forecasts.nc", [1.0, 3.0], 7.0)
    status = cluster.run_to_end([], [PYTHON, scenario.copy_source("model.py"), "wind-*.nc"])
    is_refused = status == 1 and "wind-" in cluster.read_error() and not scenario.is_control
    is_exact = (status, cluster.read_lines()) == (0, EXPECTED_LINES)
    actual = format_outcome(cluster, status, cluster.read_lines())
    return is_refused or is_exact, f"{EXPECTED_LINES} or a refusal", actual


run_scenario(check_file_lists)
