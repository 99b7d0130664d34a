"""Appends four records. Arguments: the step of the checkpoint, the increment after it, and the count of further
steps."""
import sys
import time

import reprise


def advance_tile(tile: reprise.ReadWrite, increment: float) -> None:
    time.sleep(0.05)
    tile += increment


checkpoint_step = int(sys.argv[1])
runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
for step in range(1, 21):
    runtime.launch_index(advance_tile, 2, level[tiles], float(sys.argv[2]) if step > checkpoint_step else 1.0)
    if step % 5 == 0:
        runtime.append_fields("history.zarr", {"level": level}, step)
    if step == checkpoint_step:
        runtime.request_checkpoint("start")
for _ in range(int(sys.argv[3])):
    runtime.launch_index(advance_tile, 2, level[tiles], 0.0)
