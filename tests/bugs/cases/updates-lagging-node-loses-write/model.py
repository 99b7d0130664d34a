"""Independent tasks compute for different times, and then write their own record of a file."""
import os
import time
from pathlib import Path

from reprise import ReadWrite
from small_model import Model


def solve_tile(tile: ReadWrite, index: int, seconds: float) -> int:
    time.sleep(seconds)
    with open("records.txt", "r+b") as file:
        file.seek(2 * index)
        file.write(b"%d\n" % index)
    return index


model = Model()
runtime = model.runtime
model.advance_step(0)
slow_tile, fast_tile = model.field[model.tiles[5]], model.field[model.tiles[0]]
runtime.launch(solve_tile, slow_tile, 0, 1.0)
runtime.launch(solve_tile, fast_tile, 1, 0.2)
checkpoint = runtime.request_checkpoint()
runtime.wait(runtime.launch(solve_tile, fast_tile, 2, 0.2))
runtime.wait(checkpoint)
print("step", model.advance_step(1), flush=True)
while not Path(os.environ["REPRISE_DIRECT_PATHS"], "gate").exists():
    time.sleep(0.02)
