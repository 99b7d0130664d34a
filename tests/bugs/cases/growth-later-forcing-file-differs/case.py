"""Bug: A run prints sums from one machine's differing third forcing file, before it stops with status 1.

Trigger: on separate disks, the last machine has other values in the third NetCDF file, or in a store's fifth record.
In the control, all files are equal.
"""

import numpy as np
import xarray

from harness.network import Network
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import sys, reprise
def add_values(wind: reprise.Read) -> float:
    return float(wind.sum())
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
wind = runtime.create_field("wind", tiles)
for step in range(11):
    runtime.load_forcing(sys.argv[1], {"u10": wind}, tiles, step / 2, time_units="hours since 2024-03-01")
    print(step, runtime.wait(runtime.reduce("sum", runtime.launch_index(add_values, 2, wind[tiles]))), flush=True)
"""


def check_lines(scenario: Scenario) -> Verdict:
    network = Network(2)
    for pattern in ("wind-*.nc", "wind.zarr"):
        cluster = Cluster(scenario, 2, network=network)
        for index in range(2):
            values = np.ones((6, 4))
            values[4] += 0 if scenario.is_control else index
            times = ("time", np.arange(6.0), {"units": "hours since 2024-03-01"})
            dataset = xarray.Dataset({"u10": (("time", "x"), values)}, {"time": times})
            directory = cluster.get_working_directory(index)
            dataset.to_zarr(directory / "wind.zarr", encoding={"u10": {"chunks": (1, 2)}})
            for number in range(3):
                dataset.isel(time=slice(2 * number, 2 * number + 2)).to_netcdf(directory / f"wind-{number}.nc")
        status = cluster.run_to_end(["--checkpoint-interval", 1000], [PYTHON, "-c", MODEL, pattern])
        lines = [f"{step} 4.0" for step in range(11)]
        expected = (0, lines) if scenario.is_control else (1, lines[:min(7, len(cluster.read_lines()))])
        if (status, cluster.read_lines()) != expected or ("differs" in cluster.read_error()) == scenario.is_control:
            return False, expected, f"{status}, {cluster.read_lines()}: {cluster.read_error()}"
    return True, "only the lines of the equal files", "those"


run_scenario(check_lines)
