"""Tasks keep their last two dumps, and `main` logs the dumps that it finds."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_dump(tile: Read, step: int) -> int:
    Path(f"data/dump-{step}.txt").write_text("state")
    Path(f"data/dump-{step - 2}.txt").unlink(missing_ok=True)
    return step


model = Model()
for step in range(14):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_dump, model.field[model.tiles[0]], step))
    with open("log.txt", "a") as log:
        print(step, sorted(os.listdir("data")), file=log)
    print("step", step, flush=True)
    time.sleep(0.15 if step >= 10 else 0)
