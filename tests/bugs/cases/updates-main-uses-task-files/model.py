"""In each step, a task leaves a result with a new name and a work file. `main` logs what it finds."""
import os
import time
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    Path(f"results/{step}.txt").write_text(f"residual of step {step}")
    return Path(f"{step}.tmp").write_text("work")


model = Model()
for step in range(20):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    result, work_file = Path(f"results/{step}.txt"), Path(f"{step}.tmp")
    had_result = result.exists()
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], step))
    with open("log.txt", "a") as log:
        print(had_result, result.read_text(), len(os.listdir("results")), work_file.stat().st_size, file=log)
    work_file.unlink()
    print("step", step, flush=True)
    time.sleep(0.1 if step >= 10 else 0)
