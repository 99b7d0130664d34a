"""Usage: model.py SCENARIO. `main` logs the size of a task's file, which grows only in the scenario "storm"."""
import os
import sys
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_warnings(tile: Read, count: int) -> int:
    return Path("warnings.txt").write_text("warning\n" * count)


model = Model()
for step in range(18):
    name = sys.argv[1] if step >= 3 else "spin-up"
    if step == 3:
        model.runtime.wait(model.runtime.request_checkpoint("spin-up"))
    if step == 9:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_warnings, model.field[model.tiles[0]], step * (name == "storm")))
    with open(f"{name}.log", "a") as log:
        print(os.path.getsize("warnings.txt"), file=log)
    print(name, step, flush=True)
    time.sleep(0.15 if step >= 12 and name == "calm" else 0)
