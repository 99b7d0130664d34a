"""In each step, a task writes a dump, and `main` removes the dump of two steps before."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_dump(tile: Read, step: int) -> int:
    return Path(f"dump-{step}.txt").write_text("state")


model = Model()
for step in range(14):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_dump, model.field[model.tiles[0]], step))
    if step >= 2:
        os.remove(f"dump-{step - 2}.txt")
    print("step", step, flush=True)
    time.sleep(0.15 if step >= 10 else 0)
