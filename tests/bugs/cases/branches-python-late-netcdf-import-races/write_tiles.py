"""The task computes in each step, and imports netCDF4 only in the last, in which it writes its file."""
import sys
import time

import numpy as np
import reprise

VARIABLE_COUNT = 200
if sys.argv[1] == "control":
    import netCDF4  # noqa: F401


def advance_tile(values: reprise.Read, path: reprise.OutputFile, should_write: bool):
    time.sleep(0.01)
    if not should_write:
        open(path, "w").close()
        return
    import netCDF4  # noqa: F811

    for _ in range(VARIABLE_COUNT):
        with netCDF4.Dataset(path, "w") as dataset:
            dataset.createDimension("x", len(values))
            dataset.createVariable("values", "f8", ("x",))[:] = values


with reprise.Runtime() as runtime:
    tiles = runtime.create_partition(400, 4)
    field = runtime.create_field("values", tiles)
    runtime.write(field[tiles.whole], np.arange(400.0))
    for step in range(3):
        runtime.launch_index(advance_tile, 4, field[tiles], f"step_{step}_{{}}.nc", step == 2)
print("finished")
