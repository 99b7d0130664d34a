"""In each step, a task leaves a work file of another size. `main` removes it without reading it."""
import sys
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    return Path("work.tmp").write_text("iteration\n" * step)


model = Model()
tile = model.field[model.tiles[0 if sys.argv[1] == "control" else 5]]
for step in range(16):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(run_solver, tile, step))
    Path("work.tmp").unlink(missing_ok=True)
    print("step", step, flush=True)
    time.sleep(0.1 if step >= 10 else 0)
