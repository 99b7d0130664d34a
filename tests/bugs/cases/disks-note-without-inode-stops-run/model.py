"""Waits for the file in the first argument after a checkpoint, and then has a task read data/rate.txt."""
import os
import sys
import time
from pathlib import Path

import reprise
from reprise import Read


def read_rate(tile: Read) -> int:
    return int(Path("data/rate.txt").read_text())


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
level = runtime.create_field("level", tiles)
runtime.wait(runtime.request_checkpoint())
print("waiting", flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
print("rate", runtime.wait(runtime.launch(read_rate, level[tiles[0]])), flush=True)
