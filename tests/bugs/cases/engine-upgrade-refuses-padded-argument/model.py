"""Passes two columns of a table of stations to a task.

Usage: model.py STEP_COUNT
"""
import sys
from typing import Any

import numpy as np
import reprise


def add_depths(level: reprise.ReadWrite, stations: Any) -> None:
    level += stations["depth"].sum()


table = np.array([(1, 52.5, 3.0), (2, 53.5, 6.0)], [("id", "i8"), ("latitude", "f8"), ("depth", "f8")])
runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
for step in range(int(sys.argv[1])):
    runtime.launch(add_depths, level[tiles[0]], table[["id", "depth"]])
runtime.request_checkpoint()
print(level[0])
