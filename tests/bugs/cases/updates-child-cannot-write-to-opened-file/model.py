"""Usage: model.py MODE. A task opens a file with MODE, and redirects the output of a command to it."""
import subprocess
import sys

from reprise import Read
from small_model import Model


def run_solver(tile: Read, step: int) -> int:
    with open("solver.log", sys.argv[1]) as log:
        return subprocess.run(["echo", "step", str(step)], stdout=log, check=False).returncode


model = Model()
model.runtime.wait(model.runtime.launch(run_solver, model.field[model.tiles[0]], 1))
