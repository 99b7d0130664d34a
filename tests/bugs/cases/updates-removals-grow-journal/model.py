"""In each step, a task leaves a work file under one name, and `main` removes it."""
import os
import sys
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read) -> int:
    return Path("work.tmp").write_text("work")


model = Model()
for step in range(int(sys.argv[1])):
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]]))
    os.remove("work.tmp")
    if step % 500 == 0:
        model.runtime.wait(model.runtime.request_checkpoint())
