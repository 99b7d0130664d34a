"""Marks each step of a spin-up with ten files, continues for 3 s, and checks the order of the markers' times."""
import glob
import os
import pathlib
import time

import reprise
from reprise import ReadWrite


def advance_tile(tile: ReadWrite, duration_seconds: float) -> float:
    time.sleep(duration_seconds)
    tile += 1
    return tile.sum()


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(40):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles], 0.01)))
    for member in range(10):
        pathlib.Path(f"step_{step:03}_member_{member}.done").touch()
runtime.wait(runtime.request_checkpoint("spin-up"))
for step in range(6):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles], 0.5)))
times = [os.path.getmtime(path) for path in sorted(glob.glob("*.done"))]
print(sum(later < earlier for earlier, later in zip(times, times[1:])), "markers are older than their predecessor")
