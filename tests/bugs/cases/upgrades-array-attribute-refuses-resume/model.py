"""Usage: model.py STEP_COUNT   Saves a store in each step, with zero-dimensional arrays as attributes."""

import sys

import numpy as np
import reprise


def advance_tile(tile: reprise.ReadWrite) -> None:
    tile[:] += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(1, int(sys.argv[1]) + 1):
    runtime.launch_index(advance_tile, 2, level[tiles])
    time = np.array(0.5 * step)  # As `dataset.time[index].values` of xarray.
    stored = reprise.StoredField(level, attributes={"time": time})
    runtime.save_fields("state.zarr", {"level": stored}, {"time": time})
runtime.wait(runtime.request_checkpoint())
