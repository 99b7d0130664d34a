"""A task of the last tile writes result.txt without declaring it. After a checkpoint, it waits for the direct path."""
import os
import time
from pathlib import Path

from reprise import ReadWrite
from small_model import TILE_COUNT, Model


def write_result(tile: ReadWrite) -> int:
    return Path("result.txt").write_text("result\n")


def wait_for_gate() -> None:
    while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)


model = Model()
model.runtime.launch(write_result, model.field[model.tiles[TILE_COUNT - 1]])
model.runtime.wait(model.runtime.request_checkpoint())
print("saved", flush=True)
model.runtime.launch(wait_for_gate)
