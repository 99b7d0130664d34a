"""Continues a copy of `spin-up.zarr`, unless the history exists. Arguments: the first and the last step, and the gate
directory."""
import shutil
import sys
import time
from pathlib import Path

import reprise


def advance_tile(tile: reprise.ReadWrite) -> None:
    tile += 1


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
if Path("spin-up.zarr").exists() and not Path("history.zarr").exists():
    shutil.copytree("spin-up.zarr", "history.zarr")
for step in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
    runtime.launch_index(advance_tile, 4, level[tiles])
    runtime.append_fields("history.zarr", {"level": level}, step)
    if step == 6:
        runtime.request_checkpoint()
    if step == 7:
        for _ in range(10):  # The gate's task occupies the worker, which must first save its part of the checkpoint.
            runtime.wait(runtime.gather(runtime.launch_index(pause_tile, 4, level[tiles])))
        runtime.wait(runtime.launch(wait_for_gate, level[tiles.whole], sys.argv[3]))
