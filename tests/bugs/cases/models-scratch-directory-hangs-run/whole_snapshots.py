"""Runs 120 steps, and writes out/snapshot_STEP.txt in the working directory at every tenth."""
import time

import numpy as np
import reprise
from reprise import OutputFile, Read, ReadWrite


def advance_tile(tile: ReadWrite) -> float:
    time.sleep(0.015)
    tile[:] = 0.9 * tile + 1
    return tile.sum()


def write_tile(tile: Read, path: OutputFile):
    np.savetxt(path, tile)


runtime = reprise.Runtime()
tiles = runtime.create_partition(40, 4)
level = runtime.create_field("level", tiles)
for step in range(120):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 4, level[tiles])))
    if step % 10 == 0:
        runtime.launch(write_tile, level[tiles.whole], f"out/snapshot_{step:03}.txt")
