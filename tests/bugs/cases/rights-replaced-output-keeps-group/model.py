"""Replaces two existing files by outputs."""
from pathlib import Path

from reprise import OutputFile, Read
from small_model import Model


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_text(f"{tile.sum()}\n")


model = Model()
for name in ("project", "secret"):
    model.runtime.launch(write_tile, model.field[model.tiles[1]], f"{name}/result.txt")
