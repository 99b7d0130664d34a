"""Usage: model.py IDIOM. A task creates a directory. Step 6 waits until the file REPRISE_DIRECT_PATHS exists."""

import os
import shutil
import sys
import time
from pathlib import Path

import reprise


def use_scratch_directory(tile: reprise.ReadWrite, idiom: str) -> int:
    if idiom == "rmtree":
        shutil.rmtree("scratch", ignore_errors=True)
    if not os.path.exists("scratch"):
        os.makedirs("scratch", exist_ok=idiom == "exist_ok")
    Path("scratch/table.txt").write_text("7")
    return int(Path("scratch/table.txt").read_text())


def advance_tile(tile: reprise.ReadWrite, rate: int, step: int) -> float:
    while step == 6 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    tile[0] += rate
    return tile[0]


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
rate = runtime.wait(runtime.launch(use_scratch_directory, level[tiles[1]], sys.argv[1]))
for step in range(1, 11):
    print("step", step, runtime.wait(runtime.launch(advance_tile, level[tiles[2]], rate, step)), flush=True)
