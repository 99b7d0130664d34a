"""The set-up tests for a file of the previous job, which each task removes and writes again."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_file(tile: Read, step: int) -> int:
    os.remove("status.txt")
    Path("status.txt").write_text("running")
    return step


print("has status", os.path.exists("status.txt"))
model = Model()
for step in range(16):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_file, model.field[model.tiles[0]], step))
    print("step", step, flush=True)
    time.sleep(0.1 if step >= 10 else 0)
