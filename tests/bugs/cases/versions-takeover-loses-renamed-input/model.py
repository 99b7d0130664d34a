"""Usage: model.py BARRIER. Renames the previous job's restart file, and writes a new one."""

import os
import sys
import time
from pathlib import Path

import reprise

BARRIER = Path(sys.argv[1])


def write_restart(path: reprise.OutputFile) -> None:
    Path(path).write_text("new state\n")


def wait_at_barrier() -> int:
    (BARRIER / "reached").touch()
    while not (BARRIER / "open").exists():
        time.sleep(0.01)
    return 0


runtime = reprise.Runtime()
os.rename("restart.txt", "restart.old")
runtime.launch(write_restart, "restart.txt")
runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(wait_at_barrier))
