"""Removes an earlier run's history, and appends four records. Arguments: the increment, and the history's final
name."""
import os
import shutil
import sys

import reprise


def advance_tile(tile: reprise.ReadWrite, increment: float) -> None:
    tile += increment


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 4)
level = runtime.create_field("level", tiles)
shutil.rmtree("history.zarr", ignore_errors=True)
for step in range(1, 5):
    runtime.launch_index(advance_tile, 4, level[tiles], float(sys.argv[1]))
    runtime.append_fields("history.zarr", {"level": level}, step)
if sys.argv[2] != "history.zarr":
    os.rename("history.zarr", sys.argv[2])
