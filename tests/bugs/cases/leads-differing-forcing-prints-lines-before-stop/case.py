"""Bug: A run prints results from one machine's differing forcing file, before it stops with status 1.

Trigger: on separate disks, the last machine has another version of the NetCDF file. In the control, all are equal.
"""

import numpy as np
import xarray

from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["[1.0, 1.0, 1.0, 1.0]"]


def check_lines(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 2)
    for index, speed in enumerate([1.0, 1.0 if scenario.is_control else 7.0]):
        times = ("time", [0.0, 1.0], {"units": "hours since 2024-03-01"})
        dataset = xarray.Dataset({"u10": (("time", "x"), np.full((2, 4), speed))}, {"time": times})
        dataset.to_netcdf(cluster.get_working_directory(index) / "wind.nc")
    status = cluster.run_to_end([], [PYTHON, "-u", scenario.copy_source("forcing_model.py"), "wind.nc", 0])
    result = (status, cluster.read_lines())
    expected = (0, EXPECTED_LINES) if scenario.is_control else (1, [])
    return result == expected, expected, f"{result}: {cluster.read_error()}"


run_scenario(check_lines)
