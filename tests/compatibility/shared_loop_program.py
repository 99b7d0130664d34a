"""Wrote 0.4.0/shared-loop.tar.xz, so its calls must not change. Its loop variables share a list and an array."""

import sys

import numpy as np
import reprise

runtime = reprise.Runtime()
runtime.create_field("level", runtime.create_partition(8, 2))
step, counts, profile = 0, [0], np.zeros(4)
budget, interior = {"counts": counts}, profile[1:3]
while step < int(sys.argv[1]):
    step, counts, budget, profile, interior = runtime.register_loop_state(step, counts, budget, profile, interior)
    runtime.compute_checksum()  # The checkpoint omits the results of earlier iterations, so a resume must jump.
    step += 1
    counts[0] += 1
    interior += 1
print(budget["counts"][0], profile.sum())
