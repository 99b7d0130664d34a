"""Writes two files, gives history.txt the model's date after a checkpoint, and finally removes an old case.cfg."""
import os
import time
from pathlib import Path

import reprise
from reprise import ReadWrite

MODEL_TIME_SECONDS = 1125273600


def advance_tile(tile: ReadWrite, duration_seconds: float) -> float:
    time.sleep(duration_seconds)
    tile += 1
    return tile.sum()


def advance_model(duration_seconds: float) -> float:
    return runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles], duration_seconds)))


Path("case.cfg").write_text("drag = 0.5\n")
time.sleep(0.05)
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
Path("history.txt").write_text(f"{advance_model(0.1)}\n")
runtime.wait(runtime.request_checkpoint())
advance_model(0.1)
os.utime("history.txt", (MODEL_TIME_SECONDS, MODEL_TIME_SECONDS))
Path("progress.txt").write_text("dated\n")
advance_model(3.0)
age_days = round((time.time() - os.path.getmtime("case.cfg")) / 86400)
print("case.cfg is", age_days, "days old")
if age_days > 30:
    os.remove("case.cfg")
