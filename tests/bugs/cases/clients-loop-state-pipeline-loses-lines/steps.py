"""Prints and flushes one line in each of 200 steps."""
import sys
import time

import reprise
from reprise import ReadWrite


def raise_level(level: ReadWrite):
    time.sleep(0.02)
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
step = 0
while step < 200:
    if sys.argv[1] == "loop-state":
        (step,) = runtime.register_loop_state(step)
    runtime.launch_index(raise_level, 2, level[tiles])
    step += 1
    print("step", step, runtime.read(level[tiles.whole])[0], flush=True)
    if step == 60:
        runtime.request_checkpoint()
