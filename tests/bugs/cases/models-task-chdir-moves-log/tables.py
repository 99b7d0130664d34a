"""A task reads tables/drag.txt, and `main` appends each step to model.log."""
import contextlib
import sys
import time

import reprise
from reprise import ReadWrite


def apply_drag(tile: ReadWrite, should_enter_directory: bool) -> float:
    with contextlib.chdir("tables") if should_enter_directory else contextlib.nullcontext():
        with open("drag.txt" if should_enter_directory else "tables/drag.txt") as file:
            tile += float(file.read())
        time.sleep(0.02)
    return tile.sum()


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(20):
    sums = runtime.launch_index(apply_drag, 2, level[tiles], sys.argv[1] == "chdir")
    runtime.flush_launches()
    time.sleep(0.01)
    with open("model.log", "a") as log:
        print("step", step, file=log)
    runtime.wait(runtime.reduce("sum", sums))
