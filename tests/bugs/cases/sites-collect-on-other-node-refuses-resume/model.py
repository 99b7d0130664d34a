"""Numbers each output by the count of files in the output directory. Usage: model.py STEP_COUNT [--fail]."""

import os
import sys

import reprise


def write_step(path: reprise.OutputFile, step: int) -> None:
    with open(path, "w") as file:
        file.write(f"{step}\n")


os.makedirs("out", exist_ok=True)
runtime = reprise.Runtime()
tiles = runtime.create_partition(6, 3)
for step in range(int(sys.argv[1])):
    runtime.launch_at(write_step, tiles.get_placement(step % 3), f"out/snapshot-{len(os.listdir('out'))}.txt", step)
runtime.wait(runtime.request_checkpoint())
if "--fail" in sys.argv:
    raise RuntimeError("the run ends without a final checkpoint")
print("output count", len(os.listdir("out")))
