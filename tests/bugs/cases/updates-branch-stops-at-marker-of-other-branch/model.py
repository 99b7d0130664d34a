"""Usage: model.py SCENARIO. `main` tests for an error file and removes it. Only tasks of "storm" write one."""
import os
import sys
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, has_error: int) -> int:
    return Path("solver.err").write_text("no convergence") if has_error else 0


model = Model()
error_count = 0
for step in range(8):
    if step == 3:
        model.runtime.wait(model.runtime.request_checkpoint("spin-up"))
    has_error = step >= 3 and sys.argv[1] == "storm"
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], int(has_error)))
    if os.path.exists("solver.err"):
        os.remove("solver.err")
        error_count += 1
print(error_count, "errors")
