"""Prints five steps after a checkpoint, and then sleeps. Usage: model.py RATE SLEEP_SECONDS."""

import sys
import time

import reprise


def add_rate(tile: reprise.ReadWrite, rate: int) -> float:
    tile[:] += rate
    return float(tile[0])


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
field = runtime.create_field("height", tiles)
runtime.wait(runtime.request_checkpoint())
for step in range(1, 6):
    print("step", step, runtime.wait(runtime.launch(add_rate, field[tiles[0]], int(sys.argv[1]))), flush=True)
time.sleep(int(sys.argv[2]))
print("finished")
