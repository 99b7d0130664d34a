"""Tasks add their step to two tables, with a lock and without. Step 5 waits for the direct path."""
import fcntl
import os
import time
from pathlib import Path

from reprise import ReadWrite
from small_model import Model


def add_row(table: Path, step: int) -> None:
    table.write_text(" ".join(sorted({*table.read_text().split(), str(step)})))


def update_tables(tile: ReadWrite, step: int) -> int:
    add_row(Path("edited.txt"), step)
    with open("lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        add_row(Path("locked.txt"), step)
    return step


model = Model()
for step in range(8):
    result = model.runtime.launch(update_tables, model.field[model.tiles[0]], step)
    print("step", model.runtime.wait(result), flush=True)
    while step == 5 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
