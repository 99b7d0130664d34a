"""A task leaves a work file, as an external solver does, and `main` removes it after a wait."""
from pathlib import Path

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    Path(f"solver-{step}.tmp").write_text("work\n")
    return step


model = Model()
for step in range(50):
    model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], step))
    Path(f"solver-{step}.tmp").unlink()
    print("step", step, model.advance_step(step))
