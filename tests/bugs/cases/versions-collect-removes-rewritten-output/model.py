"""Usage: model.py trigger|control. Adds a header to an output. With `trigger`, the new file keeps the old time."""

import os
import shutil
import sys
from pathlib import Path

import reprise


def write_dump(tile: reprise.ReadWrite, path: reprise.OutputFile) -> None:
    Path(path).write_text("dump\n")


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
runtime.launch_index(write_dump, 3, level[tiles], "dump_{}.txt")
for path in [f"dump_{index}.txt" for index in range(3)]:
    Path("new.txt").write_text("header\n" + Path(path).read_text())
    if sys.argv[1] == "trigger":
        shutil.copystat(path, "new.txt")
    os.replace("new.txt", path)
