"""A task increments the first byte of counts.bin. The program then waits for the direct path."""
import os
import time
from pathlib import Path

from reprise import ReadWrite
from small_model import Model


def increment_count(tile: ReadWrite) -> int:
    counts = Path("counts.bin").read_bytes()
    return Path("counts.bin").write_bytes(bytes([counts[0] + 1]) + counts[1:])


model = Model()
model.runtime.wait(model.runtime.launch(increment_count, model.field[model.tiles[0]]))
print("updated", flush=True)
while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
    time.sleep(0.02)
