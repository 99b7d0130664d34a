"""Tasks keep their last two dumps, and `main` searches that directory for other files."""
import glob
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def write_file(tile: Read, step: int) -> int:
    Path(f"data/dump-{step}.txt").write_text("state")
    Path(f"data/dump-{step - 2}.txt").unlink(missing_ok=True)
    return step


model = Model()
for step in range(16):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_file, model.field[model.tiles[0]], step))
    print("step", step, glob.glob("data/*.nc"), flush=True)
    time.sleep(0.1 if step >= 10 else 0)
