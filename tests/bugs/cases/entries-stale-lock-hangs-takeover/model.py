"""Waits until no other job holds the case, and then runs 80 steps."""
import os
import time

import reprise
from reprise import ReadWrite


def advance_level(tile: ReadWrite) -> float:
    time.sleep(0.05)
    tile[0] += 1
    return float(tile[0])


runtime = reprise.Runtime()
while os.path.exists("case.lock"):
    time.sleep(0.1)
tiles = runtime.create_partition(4, 4)
level = runtime.create_field("level", tiles)
for step in range(80):
    print("step", step, runtime.wait(runtime.launch(advance_level, level[tiles[step % 4]])), flush=True)
    if step == 10:
        runtime.wait(runtime.request_checkpoint("spin-up"))
