"""In each step, a task replaces counter.txt by a file with the next number."""
from pathlib import Path

from reprise import ReadWrite
from small_model import Model


def increment_counter(tile: ReadWrite) -> None:
    Path("next.txt").write_text(f"{int(Path('counter.txt').read_text()) + 1}\n")
    Path("next.txt").replace("counter.txt")


model = Model()
for step in range(200):
    model.runtime.launch(increment_counter, model.field[model.tiles[0]])
    print("step", step, model.advance_step(step), flush=True)
