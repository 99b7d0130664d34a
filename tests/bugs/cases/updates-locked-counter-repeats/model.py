"""A task locks counts.bin and increments the first byte. The program then waits for the direct path."""
import fcntl
import os
import time

from reprise import ReadWrite
from small_model import Model


def increment_count(tile: ReadWrite) -> int:
    with open("counts.bin", "r+b", buffering=0) as counts:
        fcntl.flock(counts, fcntl.LOCK_EX)
        count = counts.read(1)[0]
        counts.seek(0)
        return counts.write(bytes([count + 1]))


model = Model()
model.runtime.wait(model.runtime.launch(increment_count, model.field[model.tiles[0]]))
print("updated", flush=True)
while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
    time.sleep(0.02)
