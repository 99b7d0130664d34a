"""Tasks keep their last two dump directories, and `main` logs the subdirectories that it finds."""
import os
import shutil
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_dump(tile: Read, step: int) -> int:
    os.makedirs(f"data/dump-{step}", exist_ok=True)
    Path(f"data/summary-{step}.txt").write_text("state")
    shutil.rmtree(f"data/dump-{step - 2}", ignore_errors=True)
    return step


model = Model()
for step in range(14):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_dump, model.field[model.tiles[0]], step))
    with open("log.txt", "a") as log:
        print(step, sorted(entry.name for entry in os.scandir("data") if entry.is_dir()), file=log)
    print("step", step, flush=True)
    time.sleep(0.15 if step >= 10 else 0)
