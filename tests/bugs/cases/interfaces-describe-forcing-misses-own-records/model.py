"""Appends 6 records and describes them. The argument is the step after which the program waits for a checkpoint."""

import sys
import time

import reprise


def advance_level(level: reprise.ReadWrite) -> None:
    time.sleep(0.3)
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
for step in range(1, 7):
    runtime.launch_index(advance_level, len(tiles), level[tiles])
    runtime.append_fields("parent.zarr", {"level": level}, step)
    if step == int(sys.argv[1]):
        runtime.wait(runtime.request_checkpoint())
description = runtime.describe_forcing("parent.zarr", "level")
print(f"records from {description.first_time} to {description.last_time}")
