"""Appends one record for each day. Usage: model.py FIRST_DAY LAST_DAY"""

import sys

import reprise


def advance_level(level: reprise.ReadWrite) -> None:
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
for day in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
    runtime.launch_index(advance_level, len(tiles), level[tiles])
    runtime.append_fields("history.zarr", {"level": level}, time=day)
