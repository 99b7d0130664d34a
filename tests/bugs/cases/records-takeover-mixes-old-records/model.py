"""Removes an earlier run's history, and appends a record in each step. Arguments: step count, increment, gate
directory."""
import shutil
import sys
import time
from pathlib import Path

import reprise


def advance_tile(tile: reprise.ReadWrite, increment: float) -> None:
    tile += increment


def pause_tile(_: reprise.Read) -> bool:
    time.sleep(0.05)
    return True


def wait_for_gate(_: reprise.Read, directory: str) -> bool:
    while not Path(directory, "open").exists():
        time.sleep(0.05)
    return True


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 4)
level = runtime.create_field("level", tiles)
shutil.rmtree("history.zarr", ignore_errors=True)
for step in range(1, int(sys.argv[1]) + 1):
    runtime.launch_index(advance_tile, 4, level[tiles], float(sys.argv[2]))
    runtime.append_fields("history.zarr", {"level": level}, step)
    if step == 6:
        runtime.request_checkpoint()
    if step == 7:
        for _ in range(10):  # The gate's task occupies the worker, which must first save its part of the checkpoint.
            runtime.wait(runtime.gather(runtime.launch_index(pause_tile, 4, level[tiles])))
        runtime.wait(runtime.launch(wait_for_gate, level[tiles.whole], sys.argv[3]))
