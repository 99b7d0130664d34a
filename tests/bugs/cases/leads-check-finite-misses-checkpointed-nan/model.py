"""Usage: model.py CHECKPOINT_STEP. One cell becomes NaN in step 20. The program tests for NaN in step 40, and exits
with 4."""

import sys

import numpy as np
import reprise


def advance_flow(elevation: reprise.ReadWrite, step: int):
    elevation += 1
    if step == 20:
        elevation[3] = np.nan


runtime = reprise.Runtime()
tiles = runtime.create_partition(16, 2)
elevation = runtime.create_field("elevation", tiles)
for step in range(1, 41):
    runtime.launch(advance_flow, elevation[tiles[1]], step)
    if step == int(sys.argv[1]):
        runtime.wait(runtime.request_checkpoint())
sys.exit(4 if np.isnan(elevation[...]).any() else 0)
