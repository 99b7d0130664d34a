"""Keeps an array in column-major order as loop state. The control keeps it in row-major order."""
import sys
import time

import numpy as np
import reprise


def advance_tile(level: reprise.ReadWrite) -> None:
    level += 1
    time.sleep(0.02)


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
weights = np.random.default_rng(1).random((40, 30))
if sys.argv[1] != "control":
    weights = np.asfortranarray(weights)  # As from a transposition, scipy.linalg or DataFrame.to_numpy().
step = 0
while step < 150:
    step, weights = runtime.register_loop_state(step, weights)
    runtime.launch_index(advance_tile, 2, level[tiles])
    weights *= 1.01
    weights /= weights.sum(axis=0)
    step += 1
    if step == 40:
        runtime.wait(runtime.request_checkpoint())
runtime.finish()
# A Fortran routine that gets the address of the array sees the elements in memory order.
print(f"sum of squares {(weights**2).sum().hex()}, second element in memory {weights.ravel(order='K')[1]:.6f}")
