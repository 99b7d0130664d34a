"""Passes the first version of an output to a task after the second one is written."""
import fcntl
from pathlib import Path

from reprise import OutputFile, Read
from small_model import Model


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_text(f"{int(tile.sum())}\n")


model = Model()
model.advance_step(1)
model.runtime.launch(write_tile, model.field[model.tiles[0]], "level.txt")
with open("level.txt", "r+b", buffering=0) as first_version:
    fcntl.flock(first_version, fcntl.LOCK_SH)
    model.advance_step(5)
    model.runtime.launch(write_tile, model.field[model.tiles[0]], "level.txt")
    print(Path("level.txt").read_text(), model.advance_step(int(first_version.read(100))))
