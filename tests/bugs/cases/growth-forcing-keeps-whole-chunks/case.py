"""Bug: A node keeps all records of the forcing chunks that it uses, whatever their size.

Trigger: 48 chunks of 32 MiB each hold 4,096 records, in either order of the scalars. The control has 4 chunks.
"""

import shutil

import numpy as np
import zarr

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import resource, sys, numpy, reprise
runtime = reprise.Runtime()
row_count = int(sys.argv[1])
tiles = runtime.create_partition(row_count * 512, 4)
wind = runtime.create_field("wind", tiles)
cells = numpy.arange(row_count * 512) % 1024
for time in (0.5, 4094.5, 4095):
    runtime.load_forcing("wind.zarr", {"u10": wind}, tiles, time)
    assert numpy.array_equal(wind[:], time + cells / 1024), time
print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10)
"""


def check_memory(scenario: Scenario) -> Verdict:
    chunk_count = 4 if scenario.is_control else 48
    for order in "CF":
        directory = scenario.create_directory(order)
        store = zarr.open_group(str(directory / "wind.zarr"), mode="w")
        store.array("time", np.arange(4096.0), fill_value=None).attrs.update(
            _ARRAY_DIMENSIONS=["time"], units="seconds since 1970-01-01")
        wind = store.create("u10", shape=(4096, 2 * chunk_count, 512), chunks=(4096, 2, 512), dtype="f8", order=order,
                            fill_value=None)
        wind.attrs["_ARRAY_DIMENSIONS"] = ["time", "y", "x"]
        wind[:, :2] = np.arange(4096 * 1024).reshape(4096, 2, 512) / 1024
        for index in range(1, chunk_count):
            shutil.copy(directory / "wind.zarr/u10/0.0.0", directory / f"wind.zarr/u10/0.{index}.0")
        run = scenario.complete_run("--nodes 1 --workers 1", [PYTHON, "-c", MODEL, 2 * chunk_count], directory, 120)
        if run.status != 0 or int(run.result[1]) > 1024:
            return False, f"the values in the order {order}, with at most 1024 MiB", (run.result, run.error)
    return True, "the values, with at most 1024 MiB", run.result


run_scenario(check_memory)
