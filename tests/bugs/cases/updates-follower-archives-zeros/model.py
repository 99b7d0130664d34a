"""Usage: model.py VARIANT. A task leaves its result in a file, as an external solver does, and `main` logs it."""
import shutil
import sys
import time
from pathlib import Path

from reprise import Read
from small_model import Model

variant = sys.argv[1]


def get_result_path(step: int) -> Path:
    return Path("solver.out" if variant == "reread" else f"solver-{step}.out")


def run_solver(tile: Read, step: int) -> int:
    get_result_path(step).write_text(f"residual of step {step}\n")
    return step


model = Model()
for step in range(20):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], step))
    if variant == "copied":
        shutil.copy(get_result_path(step), f"archive-{step}.txt")
    else:
        with open("log.txt", "a") as log:
            log.write(get_result_path(step).read_text())
    if variant != "reread":
        get_result_path(step).unlink()
    print("step", step, flush=True)
    time.sleep(4 if step == 7 else 0.1 if step >= 10 else 0)
