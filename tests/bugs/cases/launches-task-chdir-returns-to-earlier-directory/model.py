import contextlib
import os
import sys
from pathlib import Path

import reprise


def read_drag() -> int:
    with contextlib.chdir("tables"):
        return int(Path("drag.txt").read_text())


os.makedirs("east/tables")
os.makedirs("west")
Path("east/tables/drag.txt").write_text("5")
runtime = reprise.Runtime()
os.chdir("east")
drag = runtime.reduce("max", runtime.launch_index(read_drag, 2))
if sys.argv[1] == "control":
    runtime.wait(drag)
os.chdir("../west")
print(int(runtime.wait(drag)), Path.cwd().name)
