"""Each task passes its tile through the file `solver.in` in the working directory. Needs one worker a node."""
import time

import numpy as np
import reprise
from reprise import OutputFile, PointIndex, Read, ReadWrite


def advance_tile(tile: ReadWrite, point: PointIndex) -> float:
    (tile + point).tofile("solver.in")
    time.sleep(0.05)
    tile[:] = np.fromfile("solver.in")
    return tile.sum()


def write_tile(tile: Read, path: OutputFile):
    np.savetxt(path, tile)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(10):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles])))
    runtime.launch(write_tile, level[tiles[0]], f"gauge_{step}.txt")
print(runtime.read(level[tiles.whole]))
