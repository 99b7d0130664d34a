"""Runs argv[1] steps with a checkpoint after step 2. Writes out/step_N.txt from tile 0 in the first argv[2] steps."""
import sys
import time

import reprise
from reprise import OutputFile, Read, ReadWrite


def advance_tile(tile: ReadWrite) -> float:
    time.sleep(0.1)
    tile += 1
    return tile.sum()


def write_tile(tile: Read, path: OutputFile):
    with open(path, "w") as file:
        print(tile, file=file)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(int(sys.argv[1])):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles])))
    if step < int(sys.argv[2]):
        runtime.launch(write_tile, level[tiles[0]], f"out/step_{step}.txt")
    if step == 2:
        runtime.wait(runtime.request_checkpoint())
