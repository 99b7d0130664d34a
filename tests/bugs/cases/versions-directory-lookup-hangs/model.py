"""Usage: model.py trigger|control. Writes a dump, asks an external coupler for a value, and waits for its reply."""

import os
import sys
import time
from pathlib import Path

import reprise


def write_dump(tile: reprise.ReadWrite, path: reprise.OutputFile) -> None:
    Path(path).write_text("dump\n")


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
runtime.launch(write_dump, level[tiles[1]], "results/dump.txt")
if sys.argv[1] == "trigger":
    os.makedirs("results", exist_ok=True)
Path("request.txt").write_text("1\n")
while not os.path.exists("reply.txt"):
    time.sleep(0.01)
print("reply", Path("reply.txt").read_text())
