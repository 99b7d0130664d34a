"""With the argument `separate`, no two variables of the loop state share an object or memory."""
import sys

import numpy as np
import reprise


def raise_level(level: reprise.ReadWrite) -> None:
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
step, counts, profile = 0, [0], np.zeros(4)
budget, interior = {"counts": counts}, profile[1:3]
is_separate = sys.argv[2] == "separate"
if is_separate:
    budget, interior = {"counts": [0]}, np.zeros(2)
while step < int(sys.argv[1]):
    step, counts, budget, profile, interior = runtime.register_loop_state(step, counts, budget, profile, interior)
    runtime.launch_index(raise_level, 2, level[tiles])
    step += 1
    counts[0] += 1
    interior += 1
print(budget["counts"][0], profile.sum())
