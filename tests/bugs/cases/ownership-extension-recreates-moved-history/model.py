"""Appends one record for each day, and then marks the history as complete. Usage: model.py DAY_COUNT SHOULD_MARK"""

import sys
from pathlib import Path

import reprise


def advance_level(level: reprise.ReadWrite) -> None:
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
for day in range(1, int(sys.argv[1]) + 1):
    runtime.launch_index(advance_level, len(tiles), level[tiles])
    runtime.append_fields("history.zarr", {"level": level}, time=86400 * day)
runtime.wait(runtime.request_checkpoint())
if sys.argv[2] == "1":
    Path("history.zarr/_SUCCESS").touch()
