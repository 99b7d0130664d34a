"""Reads the next record of a forcing file every 25 steps. Every variable that the loop changes is loop state."""
import sys
import time

import reprise
from reprise import OutputFile, ReadWrite


def apply_wind(level: ReadWrite, wind: int):
    level += wind


def write_output(level: ReadWrite, path: OutputFile):
    time.sleep(0.03)
    with open(path, "w") as file:
        file.write(str(level[0]))


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
tile = runtime.create_field("level", tiles)[tiles[0]]
forcing = open(sys.argv[1])
step = wind = 0
while step < 100:
    step, wind = runtime.register_loop_state(step, wind)
    if step % 25 == 0:
        wind = int(forcing.readline())
    runtime.launch(apply_wind, tile, wind)
    runtime.launch(write_output, tile, f"out/{step}")
    runtime.read(tile)
    if step == 40:
        runtime.wait(runtime.request_checkpoint())
    step += 1
print("level", int(runtime.read(tile)[0]))
