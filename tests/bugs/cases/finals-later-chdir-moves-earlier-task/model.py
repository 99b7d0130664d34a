"""Launches two independent tasks, of which the first is slower. The second enters the directory `second`."""
import os
import sys
import time
from pathlib import Path

import reprise

BASE_DIRECTORY = Path.cwd()


def run_first(tile: reprise.ReadWrite) -> int:
    for _ in range(10):
        Path("depth.txt").read_text()
        time.sleep(0.1)
    return int(Path("depth.txt").read_text())


def run_second(tile: reprise.ReadWrite) -> int:
    time.sleep(0.2)
    os.chdir(BASE_DIRECTORY / "second")
    return int(Path("depth.txt").read_text())


for depth, name in enumerate([".", "first", "second"]):
    Path(name).mkdir(exist_ok=True)
    Path(name, "depth.txt").write_text(str(depth))
runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
first = runtime.launch(run_first, level[tiles[0]])
if sys.argv[1] == "control":
    runtime.wait(first)
second = runtime.launch(run_second, level[tiles[1]])
runtime.flush_launches()
time.sleep(0.6)
print("tasks read", runtime.wait(first), runtime.wait(second), "and main reads", Path("depth.txt").read_text())
