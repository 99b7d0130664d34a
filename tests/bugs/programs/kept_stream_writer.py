"""Usage: kept_stream_writer.py MODE. The first task of each process opens rows.txt with MODE, and all write to it."""
import functools
import sys
from typing import TextIO

from reprise import ReadWrite
from small_model import Model


@functools.cache
def open_rows() -> TextIO:
    return open("rows.txt", sys.argv[1], buffering=1)


def append_row(tile: ReadWrite) -> None:
    open_rows().write("row\n")


model = Model()
for step in range(200):
    model.runtime.launch(append_row, model.field[model.tiles[0]])
    print("step", step, model.advance_step(step), flush=True)
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
