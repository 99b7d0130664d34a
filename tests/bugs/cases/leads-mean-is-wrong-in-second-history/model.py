"""Usage: model.py MEAN_COUNT. Writes hourly and 6-hourly means of a height that equals the step number, from one or two
means."""

import sys

import reprise


def advance_height(height: reprise.ReadWrite):
    height += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
height = runtime.create_field("height", tiles)
means = [runtime.create_mean(f"mean {index}", tiles) for index in range(int(sys.argv[1]))]
for step in range(1, 37):
    runtime.launch_index(advance_height, len(tiles), height[tiles])
    for mean in means:
        runtime.add_to_mean(mean, height, tiles, 600)
    if step % 6 == 0:
        runtime.append_fields("hourly.zarr", {"height": means[0]}, time=600 * step)
    if step % 36 == 0:
        runtime.append_fields("six-hourly.zarr", {"height": means[-1]}, time=600 * step)
