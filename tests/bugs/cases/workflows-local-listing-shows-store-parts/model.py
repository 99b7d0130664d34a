"""Saves four snapshots, and removes all but the two newest."""
import glob
import shutil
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
for step in range(4):
    run_steps(1)
    runtime.save_fields(f"snapshots/step_{step}.zarr", {"level": level})
run_steps(5)
for path in sorted(glob.glob("snapshots/step_*"))[:-2]:
    shutil.rmtree(path, ignore_errors=True)
