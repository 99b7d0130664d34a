"""Writes one history for each month. Usage: model.py HAS_INITIAL_RECORD"""

import sys

import reprise


def advance_level(level: reprise.ReadWrite) -> None:
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
mean = runtime.create_mean("mean", tiles)
for month in range(2):
    path = f"month-{month}.zarr"
    if sys.argv[1] == "1":
        runtime.append_fields(path, {"level": level, "mean": mean}, time=3 * month)
    for _ in range(3):
        runtime.launch_index(advance_level, len(tiles), level[tiles])
        runtime.add_to_mean(mean, level, tiles, 1)
    runtime.append_fields(path, {"level": level, "mean": mean}, time=3 * month + 3)
