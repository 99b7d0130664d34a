"""Usage: history_model.py STEP_COUNT. Each step appends a record to history.zarr, and requests a checkpoint."""
import sys

import reprise
from reprise import ReadWrite


def advance_tile(tile: ReadWrite):
    tile[:] += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(30, 3)
level = runtime.create_field("level", tiles)
for step in range(int(sys.argv[1])):
    runtime.launch_index(advance_tile, 3, level[tiles])
    runtime.append_fields("history.zarr", {"level": level}, float(step))
    runtime.request_checkpoint()
