"""Usage: model.py STEP_COUNT. Overwrites restart.zarr, of 8 MB, after the last step."""

import sys

import numpy as np

import reprise


def advance_tile(tile: reprise.Write, seed: int, point: reprise.PointIndex) -> None:
    tile[:] = np.random.default_rng([seed, point]).integers(0, 1 << 63, len(tile))


runtime = reprise.Runtime()
tiles = runtime.create_partition(1_000_000, 6)
state = runtime.create_field("state", tiles, np.int64)
for step in range(int(sys.argv[1])):
    runtime.launch_index(advance_tile, len(tiles), state[tiles], step)
runtime.request_checkpoint()
runtime.save_fields("restart.zarr", {"state": state})
