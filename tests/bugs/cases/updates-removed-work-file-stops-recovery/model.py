"""In each step, a task leaves a work file of another size. `main` removes it without reading it."""
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    return Path("work.tmp").write_text("iteration\n" * step)


model = Model()
for step in range(16):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], step))
    Path("work.tmp").unlink(missing_ok=True)
    print("step", step, flush=True)
    time.sleep(0.1 if step >= 10 else 0)
