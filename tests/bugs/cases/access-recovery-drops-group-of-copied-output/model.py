"""Keeps a copy of an output with `cp -p`, before a checkpoint."""
import subprocess
from pathlib import Path

from reprise import OutputFile, Read
from small_model import Model


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_text(f"{tile.sum()}\n")


model = Model()
model.advance_step(1)
model.runtime.launch(write_tile, model.field[model.tiles[0]], "state.txt")
subprocess.run(["cp", "-p", "state.txt", "initial-state.txt"], check=True)
model.advance_step(1)
model.runtime.wait(model.runtime.request_checkpoint())
for step in range(200):
    print("step", step, model.advance_step(step), flush=True)
