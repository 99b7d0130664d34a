"""Appends one record for each day, and a summary at the end. Usage: model.py DAY_COUNT SHOULD_READ FAULT_PATH

The task of day 5 fails if FAULT_PATH exists.
"""

import os
import sys

import reprise


def advance_level(level: reprise.ReadWrite, day: int) -> None:
    if day == 5 and os.path.exists(sys.argv[3]):
        raise OSError("the license server is down")
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
for day in range(1, int(sys.argv[1]) + 1):
    runtime.launch_index(advance_level, len(tiles), level[tiles], day)
    runtime.append_fields("history.zarr", {"level": level}, time=day)
    print(day, level[0])
    if sys.argv[2] == "1":
        print(len(os.listdir("history.zarr/level")), "files")
    if day == 3:
        runtime.wait(runtime.request_checkpoint("spin-up"))
runtime.save_fields("final.zarr", {"level": level})
