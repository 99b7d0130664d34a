"""Averages a level of 10 over steps 1 to 4. Arguments: the first and the last step. A later first step is a hot
start."""
import sys

import reprise

first_step, last_step = map(int, sys.argv[1:])
runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
mean = runtime.create_mean("mean level", tiles)
state = {"level": level, "mean": mean}
if first_step == 1:
    level[:] = 10
else:
    runtime.load_fields("state.zarr", state)
for step in range(first_step, last_step + 1):
    runtime.add_to_mean(mean, level, tiles, 600)
    if step % 4 == 0:
        runtime.append_fields("history.zarr", {"mean": mean}, 600 * step)
runtime.save_fields("state.zarr", state)
