"""Usage: model.py BARRIER. Replaces the previous job's restart file, removes it, and skips the next one."""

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


def is_due() -> bool:
    return False


runtime = reprise.Runtime()
runtime.launch(write_restart, "restart.txt")
runtime.wait(runtime.request_checkpoint())
os.remove("restart.txt")
runtime.launch(write_restart, "restart.txt", predicate=runtime.launch(is_due))
runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(wait_at_barrier))
print("exists", os.path.exists("restart.txt"))
