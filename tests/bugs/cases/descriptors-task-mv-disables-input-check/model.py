"""Usage: model.py OPERATION. Reads data/friction.txt. Step 6 waits until the file REPRISE_DIRECT_PATHS exists."""

import os
import subprocess
import sys
import time
from pathlib import Path

import reprise


def use_scratch_files(tile: reprise.ReadWrite, operation: str) -> int:
    if operation == "removedirs":
        os.makedirs("data/scratch", exist_ok=True)
        os.removedirs("data/scratch")
    else:
        subprocess.run(f"echo 1 >table.tmp; {operation} table.tmp data", shell=True, check=True)
    return 0


def advance_tile(tile: reprise.ReadWrite, friction: float, step: int) -> float:
    while step == 6 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    tile[0] += 1 - friction * tile[0]
    return tile[0]


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
speed = runtime.create_field("speed", tiles)
friction = float(Path("data/friction.txt").read_text())
runtime.wait(runtime.launch(use_scratch_files, speed[tiles[1]], sys.argv[1]))
for step in range(1, 11):
    print("step", step, runtime.wait(runtime.launch(advance_tile, speed[tiles[2]], friction, step)), flush=True)
