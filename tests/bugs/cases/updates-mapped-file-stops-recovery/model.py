"""Each task writes its record of a file in place. Argument: the module that writes it."""
import os
import sys
import time
from pathlib import Path

import numpy as np
from reprise import Read
from small_model import Model


def write_record(tile: Read, step: int, module: str) -> int:
    if module == "numpy":
        np.memmap("records.bin", np.uint8, "r+")[step] = step
    else:
        with open("records.bin", "r+b") as file:
            os.pwrite(file.fileno(), bytes([step]), step)
    return step


model = Model()
for step in range(10):
    if step == 3:
        model.runtime.wait(model.runtime.request_checkpoint())
    source = model.runtime.launch(write_record, model.field[model.tiles[0]], step, sys.argv[1])
    print("step", step, model.advance_step(model.runtime.wait(source)), flush=True)
    while step == 5 and not Path(os.environ["REPRISE_DIRECT_PATHS"], "gate").exists():
        time.sleep(0.02)
