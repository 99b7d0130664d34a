"""Usage: model.py BARRIER. Appends a line to the path of two skipped launches, between which there is a checkpoint."""

import sys
import time
from pathlib import Path

import reprise

BARRIER = Path(sys.argv[1])


def write_alarm(path: reprise.OutputFile) -> None:
    Path(path).write_text("alarm\n")


def is_flooded() -> bool:
    return False


def wait_at_barrier() -> int:
    (BARRIER / "reached").touch()
    while not (BARRIER / "open").exists():
        time.sleep(0.01)
    return 0


runtime = reprise.Runtime()
runtime.launch(write_alarm, "alarm.txt", predicate=runtime.launch(is_flooded))
runtime.wait(runtime.request_checkpoint())
runtime.launch(write_alarm, "alarm.txt", predicate=runtime.launch(is_flooded))
with open("alarm.txt", "a") as file:
    file.write("checked\n")
runtime.wait(runtime.launch(wait_at_barrier))
