"""Each task rewrites a report, and `main` only tests that it exists."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_file(tile: Read, step: int) -> int:
    Path("report.txt").write_text(f"step {step}")
    return step


model = Model()
for step in range(16):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_file, model.field[model.tiles[0]], step))
    print("step", step, os.path.exists("report.txt"), flush=True)
    time.sleep(0.1 if step >= 10 else 0)
