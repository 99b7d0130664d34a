"""Wraps the initialization, step and finalization of a legacy solver in three dependent tasks."""
import os
import time
from pathlib import Path

import reprise
from reprise import ReadWrite

BASE_DIRECTORY = os.getcwd()


def enter_case(tile: ReadWrite) -> int:
    time.sleep(0.3)
    os.chdir(os.path.join(BASE_DIRECTORY, "case"))
    return 0


def read_depth(tile: ReadWrite) -> int:
    return int(Path("depth.txt").read_text())


def leave_case(tile: ReadWrite) -> int:
    os.chdir(BASE_DIRECTORY)
    return 0


os.mkdir("case")
Path("depth.txt").write_text("1")
Path("case/depth.txt").write_text("2")
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
level = runtime.create_field("level", tiles)
futures = [runtime.launch(task, level[tiles[0]]) for task in (enter_case, read_depth, leave_case)]
results = [runtime.wait(future) for future in reversed(futures)]
print("task reads", results[1], "and main reads", Path("depth.txt").read_text())
