"""Each point of a launch writes its own record of preallocated files. Every tenth step waits for a direct file."""
import os
import time
from pathlib import Path

from reprise import PointIndex, Read
from small_model import TILE_COUNT, Model


def write_record(tile: Read, point: PointIndex, step: int, name: str) -> None:
    with open(name, "r+b") as file:
        file.seek(tile.nbytes * (step * TILE_COUNT + point))
        file.write(tile.tobytes())


model = Model()
for step in range(40):
    if step % 10 == 0 and step > 0:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.launch_index(write_record, TILE_COUNT, model.field[model.tiles], step, f"records-{step % 10}.bin")
    print("step", step, model.advance_step(step + 1), flush=True)
    while step % 10 == 9 and not Path(os.environ["REPRISE_DIRECT_PATHS"], str(step)).exists():
        time.sleep(0.02)
