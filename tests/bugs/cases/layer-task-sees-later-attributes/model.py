"""Marks the step in the modification time of a file."""
import os
import sys
import time
from pathlib import Path

import reprise
from reprise import ReadWrite

IS_CONTROL = sys.argv[1] == "control"


def read_value(level: ReadWrite) -> float:
    time.sleep(0.02)
    return os.stat("stamp").st_mtime


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
futures = []
for step in range(1, 7):
    if IS_CONTROL or step == 1:
        Path("stamp").write_text("ready")
    os.utime("stamp", (step, step))
    futures.append(runtime.reduce("max", runtime.launch_index(read_value, 2, level[tiles])))
print(*[int(runtime.wait(future)) for future in futures])
