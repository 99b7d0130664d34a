"""Usage: model.py BARRIER. Uses the previous job's restart.txt, replaces it, and waits at two barriers."""

import os
import sys
import time
from pathlib import Path

import reprise

BARRIER = Path(sys.argv[1])


def write_restart(path: reprise.OutputFile) -> None:
    Path(path).write_text("new state\n")


def wait_at_barrier(index: int) -> int:
    (BARRIER / f"reached-{index}").touch()
    while not (BARRIER / f"open-{index}").exists():
        time.sleep(0.01)
    return 0


runtime = reprise.Runtime()
initial_size = os.path.getsize("restart.txt")
runtime.launch(write_restart, "restart.txt")
Path("restart.txt").write_text("in progress\n")
runtime.launch(write_restart, "restart.txt")
runtime.wait(runtime.request_checkpoint())
for index in (1, 2):
    runtime.wait(runtime.launch(wait_at_barrier, index))
print("initial size", initial_size)
