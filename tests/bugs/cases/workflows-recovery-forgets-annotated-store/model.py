"""Marks the previous restart.zarr as outdated, replaces it, renames it, and continues for 3 s."""
import os
import time

import reprise
from reprise import ReadWrite


def advance_tile(tile: ReadWrite) -> float:
    time.sleep(0.1)
    tile += 1
    return tile.sum()


def run_steps(step_count: int) -> None:
    for _ in range(step_count):
        volume = runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles])))
    print("volume", volume)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
with open("restart.zarr/status.txt", "w") as file:
    file.write("outdated\n")
run_steps(2)
runtime.save_fields("restart.zarr", {"level": level})
os.rename("restart.zarr", "spin-up.zarr")
runtime.wait(runtime.request_checkpoint("saved"))
run_steps(30)
