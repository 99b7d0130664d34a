"""In each step, a task calls append_row() of the library in the first argument."""
import ctypes
import sys

from reprise import ReadWrite
from small_model import Model

library = ctypes.CDLL(sys.argv[1])


def append_row(tile: ReadWrite) -> None:
    library.append_row()


model = Model()
for step in range(200):
    model.runtime.launch(append_row, model.field[model.tiles[0]])
    print("step", step, model.advance_step(step), flush=True)
    if step == 3:
        model.runtime.wait(model.runtime.request_checkpoint())
