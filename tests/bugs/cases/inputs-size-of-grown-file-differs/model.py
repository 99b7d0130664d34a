"""Reads the header of an input and leaves it open. Later it counts the records by the size of the file."""
import os
import time
from pathlib import Path

from small_model import Model

rows = open("rows.txt", "rb")
rows.readline()
model = Model()
for step in range(30):
    model.advance_step(1)
    if step == 15:
        row_count = os.path.getsize("rows.txt") // 3
    if step == 18:
        model.runtime.wait(model.runtime.request_checkpoint())
    print("step", step, flush=True)
    time.sleep(0.15)
Path("result.txt").write_text(str(row_count))
