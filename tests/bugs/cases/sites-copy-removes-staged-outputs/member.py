"""An ensemble member. Usage: member.py STEP_COUNT MEMBER OUTPUT_DIRECTORY. All members share the first three steps."""

import sys
import time

import reprise

SPIN_UP_STEP_COUNT = 3


def advance_tile(tile: reprise.ReadWrite, rate: int) -> float:
    tile[:] = (tile * 3 + rate) % 1000003
    return float(tile.sum())


def write_values(values: reprise.Read, path: reprise.OutputFile) -> None:
    with open(path, "w") as file:
        file.write(repr(values.tolist()))
    time.sleep(0.2)


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
field = runtime.create_field("height", tiles)
for step in range(int(sys.argv[1])):
    member = int(sys.argv[2]) if step >= SPIN_UP_STEP_COUNT else 0
    total = runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, field[tiles], member + 1)))
    runtime.launch(write_values, field[tiles[0]], f"{sys.argv[3]}/member-{member}-step-{step}.txt")
    print("step", step, total, flush=True)
    if step == SPIN_UP_STEP_COUNT - 1:
        runtime.request_checkpoint("spin-up")
