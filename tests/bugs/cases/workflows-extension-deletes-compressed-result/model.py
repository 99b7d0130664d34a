"""Runs the number of steps in its argument, and writes the result to level_STEPS.txt."""
import sys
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
for step in range(int(sys.argv[1])):
    run_steps(1)
runtime.request_checkpoint()
with open(f"level_{sys.argv[1]}.txt", "w") as file:
    print(runtime.read(level[tiles.whole]), file=file)
