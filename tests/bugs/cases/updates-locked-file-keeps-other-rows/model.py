"""Tasks add their step to the table of the argument, and lock locked.txt. Step 5 waits for the direct path."""
import fcntl
import os
import sys
import time
from pathlib import Path

from reprise import ReadWrite
from small_model import Model

TABLE = Path(sys.argv[1])


def update_table(tile: ReadWrite, step: int) -> int:
    with open("lock", "w") as lock:
        if TABLE.name == "locked.txt":
            fcntl.flock(lock, fcntl.LOCK_EX)
        TABLE.write_text(" ".join(sorted({*TABLE.read_text().split(), str(step)})))
    return step


model = Model()
for step in range(8):
    result = model.runtime.launch(update_table, model.field[model.tiles[0]], step)
    print("step", model.runtime.wait(result), flush=True)
    while step == 5 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
