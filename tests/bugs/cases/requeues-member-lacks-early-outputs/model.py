"""Usage: model.py MEMBER. Member 0 is the spin-up. It pauses after the step in the environment variable PAUSE_STEP."""

import os
import sys
import time

import reprise


def advance_tile(tile: reprise.ReadWrite, seed: int) -> float:
    tile[:] = (tile * 31 + seed) % 1000003
    return float(tile[0])


def write_tile(tile: reprise.Read, file: reprise.OutputFile) -> None:
    with open(file, "w") as output:
        output.write(str(tile[0]))


member = int(sys.argv[1])
runtime = reprise.Runtime()
tiles = runtime.create_partition(400, 4)
state = runtime.create_field("state", tiles)
for step in range(1, 31 if member else 11):
    seed = step + (member if step > 10 else 0)
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, len(tiles), state[tiles], seed)))
    if step == 10:
        runtime.request_checkpoint("spin-up")
    if step > 10 and step % 5 == 0:
        runtime.launch(write_tile, state[tiles[3]], f"out/member-{member}-step-{step}")
        runtime.append_fields(f"out/member-{member}.zarr", {"state": state}, time=step)
        runtime.request_checkpoint()
    if step == int(os.environ["PAUSE_STEP"]):
        time.sleep(1)
        print("paused", file=sys.stderr, flush=True)
        time.sleep(60)
