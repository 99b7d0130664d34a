"""Usage: model.py OUTPUT_PATH. Step 6 waits until the file REPRISE_DIRECT_PATHS exists."""

import os
import sys
import time
from pathlib import Path

import reprise


def write_level(tile: reprise.Read, path: reprise.OutputFile) -> None:
    Path(path).write_text(f"{tile[0]}\n")


def advance_tile(tile: reprise.ReadWrite, step: int) -> float:
    while step == 6 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    tile[0] += 1
    return tile[0]


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
if os.path.exists(sys.argv[1]):
    print("warning: the output will be replaced", file=sys.stderr)
for step in range(1, 11):
    print("step", step, runtime.wait(runtime.launch(advance_tile, level[tiles[2]], step)), flush=True)
    if step == 3:
        runtime.launch(write_level, level[tiles[2]], sys.argv[1])
