"""A task reads wind.txt through a child of `main`. The event only delays the task, and may time out."""

import subprocess
import sys
import threading
from pathlib import Path

import reprise

is_launched = threading.Event()


def read_wind() -> int:
    is_launched.wait(1.5)
    print("wind.txt", file=child.stdin, flush=True)
    return int(child.stdout.readline())


def write_wind(path: reprise.OutputFile) -> None:
    Path(path).write_text("9\n")


runtime = reprise.Runtime()
script = 'while read -r path; do cat "$path"; done'
with subprocess.Popen(["sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
    wind = runtime.launch(read_wind)
    if sys.argv[1] == "control":
        runtime.wait(wind)
    runtime.launch(write_wind, "wind.txt")
    is_launched.set()
    print("wind", runtime.wait(wind))
