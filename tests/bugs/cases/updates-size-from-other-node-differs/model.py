"""In each step, a task on the last tile writes a file of another size, and `main` logs that size."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    return Path("solver.out").write_text("iteration\n" * (step + 1))


model = Model()
for step in range(14):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[5]], step))
    with open("log.txt", "a") as log:
        print(step, os.path.getsize("solver.out"), file=log)
    model.advance_step(step)  # No node launches the next task before all have looked the file up.
    print("step", step, flush=True)
    time.sleep(0.15 if step >= 10 else 0)
