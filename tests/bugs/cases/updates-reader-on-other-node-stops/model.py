"""A task on the first tile updates a file in each step, and a task on the last tile then reads it."""
from pathlib import Path

from reprise import Read
from small_model import Model


def read_count(tile: Read) -> int:
    return int(Path("count.txt").read_text())


def increment_count(tile: Read) -> int:
    count = read_count(tile) + 1
    Path("count.txt").write_text(f"{count}\n")
    return count


model = Model()
for step in range(3):
    model.runtime.wait(model.runtime.launch(increment_count, model.field[model.tiles[0]]))
    print(step, model.runtime.wait(model.runtime.launch(read_count, model.field[model.tiles[5]])))
