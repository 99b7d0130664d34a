"""A task reads wind.txt through a child of `main`. The event only delays the task, and may time out."""

import subprocess
import sys
import threading
from pathlib import Path

import reprise

is_rewritten = threading.Event()


def read_wind() -> int:
    is_rewritten.wait(1.5)
    print(file=child.stdin, flush=True)
    return int(child.stdout.readline())


runtime = reprise.Runtime()
Path("wind.txt").write_text("4\n")
script = "exec 3<wind.txt; echo ready; while read -r line; do cat <&3; done"
with subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
    child.stdout.readline()
    wind = runtime.launch(read_wind)
    if sys.argv[1] == "control":
        runtime.wait(wind)
    Path("wind.txt").write_text("9\n")
    is_rewritten.set()
    print("wind", runtime.wait(wind))
