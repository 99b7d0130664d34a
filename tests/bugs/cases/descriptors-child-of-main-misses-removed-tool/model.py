"""A task runs ./tool through a child of `main`. The event only delays the task, and may time out."""

import subprocess
import sys
import threading
from pathlib import Path

import reprise

is_removed = threading.Event()


def read_wind() -> int:
    is_removed.wait(1.5)
    print("./tool || echo 0", file=child.stdin, flush=True)
    return int(child.stdout.readline())


runtime = reprise.Runtime()
Path("tool").write_text("#!/bin/sh\necho 4\n")
Path("tool").chmod(0o755)
with subprocess.Popen(["sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as child:
    wind = runtime.launch(read_wind)
    if sys.argv[1] == "control":
        runtime.wait(wind)
    Path("tool").unlink()
    is_removed.set()
    print("wind", runtime.wait(wind))
