"""A task updates a small file in each step."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def update_rate(tile: Read) -> int:
    rate = int(Path("rate.txt").read_text())
    Path("rate.txt").write_text(f"{rate + 1}\n")
    return rate


model = Model()
for step in range(10):
    if step == 3:
        model.runtime.wait(model.runtime.request_checkpoint())
    rate = model.runtime.wait(model.runtime.launch(update_rate, model.field[model.tiles[0]]))
    print("step", step, rate, model.advance_step(rate), flush=True)
    while step == 5 and not Path(os.environ["REPRISE_DIRECT_PATHS"], "gate").exists():
        time.sleep(0.02)
