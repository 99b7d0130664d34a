"""Swaps two time levels of particles, whose dtype has the layout of a C structure.

Usage: model.py trigger|control
"""
import sys
import time

import numpy as np
import reprise

STEP_COUNT = 150
CHECKPOINT_STEP = 20
PARTICLE = np.dtype([("id", np.int32), ("depth", np.float64)], align=sys.argv[1] == "trigger")


def sink_particles(current: reprise.Read, following: reprise.Write) -> None:
    time.sleep(0.02)
    following["depth"] = current["depth"] + 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
current, following = runtime.create_field("a", tiles, PARTICLE), runtime.create_field("b", tiles, PARTICLE)
step = 0
while step < STEP_COUNT:
    step, current, following = runtime.register_loop_state(step, current, following)
    runtime.launch_index(sink_particles, 2, current[tiles], following[tiles])
    current, following = following, current
    if step == CHECKPOINT_STEP:
        runtime.request_checkpoint("spin-up")
    step += 1
print(current[:]["depth"])
