"""A splittable task halves the rows of its strip.

Usage: model.py GHOST_WIDTH
"""
import sys

import numpy as np
import reprise


def damp_level(level: reprise.ReadWrite, rows: reprise.Splittable) -> None:
    level[rows.start:rows.stop] *= 0.5


runtime = reprise.Runtime()
grid = runtime.create_grid([reprise.GridAxis(8, 2, int(sys.argv[1])), reprise.GridAxis(4)])
level = runtime.create_field("level", grid)
level[:] = 1.0
runtime.launch_index(damp_level, 2, level[grid.interiors])
print(np.count_nonzero(level[:] == 0.5), "of", level.size, "cells are damped")
