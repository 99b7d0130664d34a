"""Interpolates wind.nc in 600 steps, each with a record of its own. A step takes 50 ms until $REPRISE_DIRECT_PATHS
exists."""

import os
import time

import reprise


def sum_wind(wind: reprise.Read) -> float:
    if not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.05)
    return float(wind[0])


runtime = reprise.Runtime()
tiles = runtime.create_partition(30000, 3)
wind = runtime.create_field("wind", tiles)
total = 0.0
for step in range(600):
    runtime.load_forcing("wind.nc", {"u10": wind}, tiles, step, time_units="hours since 2024-03-01")
    total += runtime.wait(runtime.launch(sum_wind, wind[tiles[step % 3]]))
    if step == 20:
        print("started", flush=True)
print("total", total)
