"""Wrote the runs in 0.7.0/histories.tar.xz, so its calls must not change. Usage: history_program.py STEP_COUNT

It reads a series of forcing files, and appends values, means and a constant to a history.
"""

import sys
import time

import reprise

TIME_UNITS = "hours since 2024-01-01"


def advance_tile(wind: reprise.Read, level: reprise.ReadWrite) -> float:
    time.sleep(0.02)
    level += wind
    return float(level.sum())


step_count = int(sys.argv[1])
runtime = reprise.Runtime()
tiles = runtime.create_partition(12, 4)
wind, level, depth = (runtime.create_field(name, tiles) for name in ("wind", "level", "depth"))
mean = runtime.create_mean("mean level", tiles)
runtime.write(depth[tiles[1]], [1.0, 2.0, 3.0])
first_time = runtime.describe_forcing("wind-*.nc", "u10", time_units=TIME_UNITS).first_time
for step in range(1, step_count + 1):
    runtime.load_forcing("wind-*.nc", {"u10": wind}, tiles, first_time + step / 2, time_units=TIME_UNITS)
    total = runtime.reduce("sum", runtime.launch_index(advance_tile, len(tiles), wind[tiles], level[tiles]))
    runtime.add_to_mean(mean, level, tiles, 0.5)
    print(step, runtime.wait(total), flush=True)
    if step % 5 == 0:
        runtime.append_fields("history.zarr", {"level": level, "mean_level": mean}, step / 2, time_units=TIME_UNITS,
                              constants={"depth": depth})
    if step == 22:
        runtime.wait(runtime.request_checkpoint("step-22"))
