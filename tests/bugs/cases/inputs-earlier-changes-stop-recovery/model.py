"""Reads table.txt once. A task examines some files in each step, until the file REPRISE_DIRECT_PATHS exists."""

import os
import time
from pathlib import Path

import reprise


def examine_files(tile: reprise.ReadWrite) -> int:
    time.sleep(0.1)
    if os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        return -1
    return 100 * os.path.exists("added") + 10 * os.path.exists("removed") + len(os.listdir("case"))


table = (Path("table.txt").stat().st_size, Path("table.txt").read_text().split())
runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
step = 0
while (state := runtime.wait(runtime.launch(examine_files, level[tiles[2]]))) >= 0:
    runtime.wait(runtime.request_checkpoint())
    step += 1
    print("step", step, "state", int(state), *table, flush=True)
