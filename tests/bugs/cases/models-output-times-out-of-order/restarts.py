"""Writes a periodic restart file from a task and the final one from `main`, and removes all but the newest."""
import glob
import os
import sys
import time

import numpy as np
import reprise
from reprise import OutputFile, Read, ReadWrite


def advance_tile(tile: ReadWrite):
    tile += 1


def write_restart(tile: Read, path: OutputFile):
    time.sleep(0.5)  # Stands for the compression of a large tile.
    np.savetxt(path, tile)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch_index(advance_tile, 2, level[tiles])
runtime.launch(write_restart, level[tiles.whole], "restart_1.txt")
time.sleep(0.05)
with open("restart_2.txt", "w") as file:
    file.write("the later state\n")
paths = sorted(glob.glob("restart_*.txt"), key=os.path.getmtime if sys.argv[1] == "time" else str)
for path in paths[:-1]:
    os.remove(path)
print("kept", paths[-1])
