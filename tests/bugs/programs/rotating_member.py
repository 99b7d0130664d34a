"""An ensemble member with a log of its own. Usage: member.py STEP_COUNT MEMBER. All share the first three steps."""

import sys
import time
from pathlib import Path

import reprise

SPIN_UP_STEP_COUNT = 3
ROTATION_STEPS = (70, 75, 85)


def advance_tile(tile: reprise.ReadWrite, rate: int) -> float:
    tile[:] = (tile * 3 + rate) % 1000003
    time.sleep(0.05)
    return float(tile.sum())


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
field = runtime.create_field("height", tiles)
for step in range(int(sys.argv[1])):
    member = int(sys.argv[2]) if step >= SPIN_UP_STEP_COUNT else 0
    total = runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, field[tiles], member + 1)))
    if member != 0:
        with open(f"member-{member}.log", "a") as log:
            log.write(f"{step} {total}\n")
    if step in ROTATION_STEPS:
        Path("summary.txt").rename(f"summary-{step}.txt")
        Path("summary.txt").write_text(f"summary of step {step}\n")
    print("step", step, total, flush=True)
    if step == SPIN_UP_STEP_COUNT - 1:
        runtime.request_checkpoint("spin-up")
runtime.request_checkpoint()
