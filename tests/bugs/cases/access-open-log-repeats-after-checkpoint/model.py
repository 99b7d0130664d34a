"""In each step, a task logs a row through a handler that opens rows.txt at its first use, and keeps it open."""
import logging

from reprise import ReadWrite
from small_model import Model

logger = logging.getLogger("solver")
logger.addHandler(logging.FileHandler("rows.txt", delay=True))


def log_row(tile: ReadWrite, step: int) -> None:
    logger.warning("row %d", step)


model = Model()
for step in range(200):
    model.runtime.launch(log_row, model.field[model.tiles[0]], step)
    print("step", step, model.advance_step(step), flush=True)
    if step == 3:
        model.runtime.wait(model.runtime.request_checkpoint())
