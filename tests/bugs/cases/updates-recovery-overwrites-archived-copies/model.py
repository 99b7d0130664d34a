"""A task leaves its result in a file, as an external solver does, and `main` archives that."""
import shutil
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    Path("solver.out").write_text(f"residual of step {step}\n")
    return step


model = Model()
for step in range(20):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], step))
    shutil.copy("solver.out", f"solver-{step}.out")
    print("step", step, flush=True)
    time.sleep(0.1 if step >= 10 else 0)
