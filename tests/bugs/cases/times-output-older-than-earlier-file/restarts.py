"""In each step, writes a file from `main` and then one from a task on tile argv[1], and checks their times."""
import glob
import os
import sys
import time

import numpy as np
import reprise
from reprise import OutputFile, Read, ReadWrite


def advance_tile(tile: ReadWrite, duration_seconds: float) -> float:
    time.sleep(duration_seconds)
    tile += 1
    return tile.sum()


def write_restart(tile: Read, path: OutputFile):
    np.savetxt(path, tile)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(12):
    runtime.launch(advance_tile, level[tiles[0]], 0.3)
    runtime.flush_launches()
    with open(f"restart_{step:02}_a.txt", "w") as file:
        file.write("the earlier state\n")
    time.sleep(0.02)
    runtime.launch(write_restart, level[tiles[int(sys.argv[1])]], f"restart_{step:02}_b.txt")
    runtime.flush_launches()
    time.sleep(0.02)
times = [os.path.getmtime(path) for path in sorted(glob.glob("restart_*.txt"))]
print(sum(later < earlier - 0.1 for earlier, later in zip(times, times[1:])), "files are older than their predecessor")
