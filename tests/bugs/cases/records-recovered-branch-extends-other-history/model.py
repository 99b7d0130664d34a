"""Appends a record at the end of each interval after the spin-up. Arguments: the increment, the interval, and the step
count."""
import sys
import time

import reprise


def advance_tile(tile: reprise.ReadWrite, increment: float) -> float:
    time.sleep(0.1)
    tile += increment
    return tile.sum()


increment, interval, step_count = map(int, sys.argv[1:])
runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
runtime.launch_index(advance_tile, 2, level[tiles], 1.0)
runtime.request_checkpoint("spin-up")
for step in range(1, step_count + 1):
    volume = runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles], float(increment))))
    print(f"step {step} has the volume {volume}", flush=True)
    if step % interval == 0:
        runtime.append_fields("history.zarr", {"level": level}, step)
