"""Appends a sample to an array in each step.

Usage: model.py trigger|control
"""
import sys

import numpy as np
import reprise


def raise_level(level: reprise.ReadWrite) -> float:
    level += 1
    return float(level[0])


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
step, series = 0, np.zeros(0)
while step < 10:
    if sys.argv[1] == "trigger":
        step, series = runtime.register_loop_state(step, series)
    series.resize(step + 1)
    series[step] = runtime.wait(runtime.launch(raise_level, level[tiles[0]]))
    step += 1
print(f"{len(series)} samples, sum {series.sum()}")
