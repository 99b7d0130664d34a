"""Usage: model.py first|hot. The first job saves its state after three steps, and the hot start appends the mean."""

import sys

import reprise


def advance_level(level: reprise.ReadWrite) -> None:
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
mean = runtime.create_mean("mean", tiles)
if sys.argv[1] == "hot":
    runtime.load_fields("state.zarr", {"level": level, "mean": mean})
for _ in range(3):
    runtime.launch_index(advance_level, len(tiles), level[tiles])
    runtime.add_to_mean(mean, level, tiles, 1)
if sys.argv[1] == "hot":
    runtime.append_fields("history.zarr", {"mean": mean}, time=6)
else:
    runtime.save_fields("saved.zarr", {"level": level, "mean": mean})
