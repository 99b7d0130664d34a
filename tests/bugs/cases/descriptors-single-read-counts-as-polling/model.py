"""Usage: model.py READER. Reads friction.txt once. Step 6 waits until the file REPRISE_DIRECT_PATHS exists."""

import os
import sys
import time
from pathlib import Path

import numpy as np
import reprise

READERS = {
    "loadtxt": np.loadtxt,
    "resolve": lambda path: Path(path).resolve().read_text(),
    "read_text": lambda path: Path(path).read_text(),
}


def advance_tile(tile: reprise.ReadWrite, friction: float, step: int) -> float:
    while step == 6 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    tile[0] += 1 - friction * tile[0]
    return tile[0]


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
speed = runtime.create_field("speed", tiles)
try:
    friction = float(READERS[sys.argv[1]]("friction.txt"))
except FileNotFoundError:
    friction = 0.25
for step in range(1, 11):
    print("step", step, runtime.wait(runtime.launch(advance_tile, speed[tiles[2]], friction, step)), flush=True)
