"""Tasks append to files that they have just truncated or removed, and to one before a checkpoint and at the end."""
from pathlib import Path

from reprise import ReadWrite
from small_model import Model


def append_row(tile: ReadWrite, name: str) -> None:
    with open(name, "a") as file:
        file.write("row\n")


def rewrite_files(tile: ReadWrite) -> None:
    Path("truncated.txt").write_text("header\n")
    Path("removed.txt").unlink(missing_ok=True)
    for name in ("truncated.txt", "removed.txt"):
        append_row(tile, name)


model = Model()
tile = model.field[model.tiles[0]]
model.runtime.launch(append_row, tile, "events.txt")
model.runtime.wait(model.runtime.request_checkpoint())
for step in range(200):
    model.runtime.launch(rewrite_files, tile)
    print("step", step, model.advance_step(step), flush=True)
model.runtime.launch(append_row, tile, "events.txt")
