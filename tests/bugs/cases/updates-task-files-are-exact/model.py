"""Tasks on all nodes in turn update files in several ways. Three steps wait for a file in the direct path."""
import json
import os
import time
from pathlib import Path

import numpy as np
from reprise import ReadWrite
from small_model import TILE_COUNT, Model


def update_files(tile: ReadWrite, step: int) -> int:
    count = int(Path("truncated.txt").read_text()) + 1
    Path("truncated.txt").write_text(f"{count}\n")
    Path("new.txt").write_text(Path("renamed.txt").read_text() + f"{step}\n")
    os.replace("new.txt", "renamed.txt")
    Path("sums").mkdir(exist_ok=True)
    np.save("sums/level.npy", tile + (np.load("sums/level.npy") if os.path.exists("sums/level.npy") else 0))
    if step >= 45:
        late_path = Path("late.json")
        late_path.write_text(json.dumps([*(json.loads(late_path.read_text()) if late_path.exists() else []), step]))
        # The second descriptor gets the number of the duplicate through which a later np.save() writes.
        with open(os.devnull), open(os.open("last.bin", os.O_RDWR | os.O_CREAT, 0o644), "r+b") as file:
            file.seek(1)
            file.write(bytes([step]))
    return count


model = Model()
for step in range(70):
    if step in (20, 30, 35, 40):
        model.runtime.wait(model.runtime.request_checkpoint())
    tile = model.field[model.tiles[step // 2 % TILE_COUNT]]
    count = model.runtime.wait(model.runtime.launch(update_files, tile, step))
    print("step", step, model.advance_step(count), flush=True)
    while step in (8, 50, 60) and not Path(os.environ["REPRISE_DIRECT_PATHS"], str(step)).exists():
        time.sleep(0.02)
