"""Usage: set_up_inputs.py. Examines its inputs before it creates the runtime, and leaves two of them open.

Each step requests a checkpoint and prints what the set-up has seen. REPRISE_DIRECT_PATHS names a directory in which
`finish` ends the steps. The program then reads the rest of the open files, and a task reads and lists new ones.
While `peek` exists there, each step reads rows.txt to its end, and returns to its offset.
"""

import os
import time
from pathlib import Path

import reprise

GATES = Path(os.environ["REPRISE_DIRECT_PATHS"])


def read_gates(tile: reprise.ReadWrite) -> int:
    time.sleep(0.1)
    return -1 if (GATES / "finish").exists() else int((GATES / "peek").exists())


def read_delivery(tile: reprise.ReadWrite) -> int:
    return 10 * int(Path("delivery/day-2").read_text()) + len(os.listdir("delivery"))


rows = open("rows.txt", "rb", buffering=0)
namelist = open("namelist.txt", "r+b", buffering=0)  # As Fortran opens an input.
seen = [rows.read(2), namelist.read(), Path("table.txt").read_bytes(), os.path.exists("added"), os.listdir("case")]
runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
step = 0
while (state := runtime.wait(runtime.launch(read_gates, level[tiles[2]]))) >= 0:
    step += 1
    if step == 2:
        seen.append(Path("table.txt").read_bytes())
    if state == 1:
        seen.append(rows.read())
        rows.seek(2)
    runtime.wait(runtime.request_checkpoint())
    print("step", step, *seen, flush=True)
print("end", *seen, rows.read(), namelist.read(), runtime.wait(runtime.launch(read_delivery, level[tiles[2]])))
