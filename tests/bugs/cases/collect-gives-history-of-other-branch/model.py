"""Usage: model.py SCENARIO. Appends to history.zarr after the checkpoint "spin-up", and renames it to SCENARIO.zarr."""

import os
import sys

import reprise


def advance_tile(tile: reprise.ReadWrite, increment: int) -> None:
    tile[:] += increment


scenario = sys.argv[1]
runtime = reprise.Runtime()
tiles = runtime.create_partition(600, 6)
state = runtime.create_field("state", tiles)
runtime.launch_index(advance_tile, len(tiles), state[tiles], 1)
runtime.request_checkpoint("spin-up")
for step in range(1, 4):
    runtime.launch_index(advance_tile, len(tiles), state[tiles], {"calm": 1, "storm": 100}[scenario])
    runtime.append_fields("history.zarr", {"state": state}, time=step)
os.rename("history.zarr", f"{scenario}.zarr")
runtime.launch_index(advance_tile, len(tiles), state[tiles], 0)
