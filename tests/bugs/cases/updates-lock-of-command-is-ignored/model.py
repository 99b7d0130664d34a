"""Tasks set their row of a table that other jobs share, under a lock. Argument: what takes the lock and writes."""
import fcntl
import os
import subprocess
import sys
import time
from pathlib import Path

from reprise import ReadWrite
from small_model import Model


def set_row(tile: ReadWrite, step: int, writer: str) -> int:
    if writer == "command":
        subprocess.run(["flock", "lock", "sed", "-i", f"s/^own .*/own {step}/", "table.txt"], check=True)
        return step
    with open("lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        Path("table.txt").write_text(f"own {step}\n" + Path("table.txt").read_text().partition("\n")[2])
    return step


model = Model()
for step in range(8):
    result = model.runtime.launch(set_row, model.field[model.tiles[0]], step, sys.argv[1])
    print("step", model.runtime.wait(result), flush=True)
    while step == 5 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
