"""Alternates between two time levels.

Usage: model.py trigger|control
"""
import sys
import time

import reprise

STEP_COUNT = 150
CHECKPOINT_STEP = 21


def raise_level(current: reprise.Read, following: reprise.Write) -> None:
    time.sleep(0.02)
    following[:] = current + 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
even_level, odd_level = runtime.create_field("even", tiles), runtime.create_field("odd", tiles)
step, current = 0, even_level
while step < STEP_COUNT:
    step, current = runtime.register_loop_state(step, current)
    is_even = current == even_level if sys.argv[1] == "trigger" else step % 2 == 0
    following = odd_level if is_even else even_level
    runtime.launch_index(raise_level, 2, current[tiles], following[tiles])
    current = following
    if step == CHECKPOINT_STEP:
        runtime.request_checkpoint("spin-up")
    step += 1
print(current[:])
