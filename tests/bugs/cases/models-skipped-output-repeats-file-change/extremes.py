"""Tasks write three files if the level is high. `main` annotates one, consumes one and rotates one."""
import os
import sys
import time

import reprise
from reprise import OutputFile, Read, ReadWrite


def set_level(level: ReadWrite, value: float) -> bool:
    level[:] = value
    return value > 1


def write_level(level: Read, path: OutputFile):
    with open(path, "w") as file:
        print(level.max(), file=file)


def advance_step(value, should_launch_outputs=False):
    is_high = runtime.launch(set_level, level[tiles.whole], value)
    for path in ("peak.txt", "alert.txt", "event.txt") if should_launch_outputs else ():
        runtime.launch(write_level, level[tiles.whole], path, predicate=is_high)
    runtime.wait(is_high)


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
advance_step(2.0, True)
runtime.wait(runtime.request_checkpoint())
advance_step(0.5, sys.argv[1] == "skip")
advance_step(0.5)
with open("peak.txt", "a") as file:
    print("checked", file=file)
alert = None
if os.path.exists("alert.txt"):
    with open("alert.txt") as file:
        alert = float(file.read())
    os.remove("alert.txt")
os.rename("event.txt", "event.old")
runtime.launch(write_level, level[tiles.whole], "event.txt")
os.stat("event.txt")  # Waits for the publication.
print("pause")
time.sleep(3)
advance_step(0.5)
with open("peak.txt") as peak, open("event.old") as event:
    print("peak.txt", peak.read().split(), "alert", alert, "event.old", event.read().strip())
