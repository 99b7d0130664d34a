"""Usage: model.py PATH read|write. Two tasks change a byte of PATH each. The program then waits for the direct path."""
import os
import sys
import time

from reprise import ReadWrite
from small_model import Model

PATH, ACCESS = sys.argv[1:]


def update_count(tile: ReadWrite, index: int) -> int:
    with open(PATH, "r+b", buffering=0) as counts:
        count = os.pread(counts.fileno(), 1, index)[0] if ACCESS == "read" and index == 1 else 0
        return os.pwrite(counts.fileno(), bytes([count + 1]), index)


model = Model()
model.advance_step(1)
model.runtime.wait(model.runtime.request_checkpoint())
for index in range(2):
    model.runtime.wait(model.runtime.launch(update_count, model.field[model.tiles[0]], index))
print("updated", flush=True)
while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
    time.sleep(0.02)
