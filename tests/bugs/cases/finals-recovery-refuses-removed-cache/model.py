"""Reads an input after a checkpoint, moves or removes it, and continues for 2 s."""
import time
from pathlib import Path

import reprise


def run_step() -> int:
    time.sleep(0.1)
    return 0


def read_cache(tile: reprise.ReadWrite) -> int:
    return int(Path("inbox/a.txt").read_text()) if Path("inbox/a.txt").exists() else 7


def remove_cache(tile: reprise.ReadWrite) -> int:
    Path("inbox/a.txt").unlink(missing_ok=True)
    return 0


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch(run_step)
runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(run_step))
value = runtime.wait(runtime.launch(read_cache, level[tiles[1]]))
runtime.wait(runtime.launch(remove_cache, level[tiles[0]]))
for step in range(20):
    print("step", step, value, runtime.wait(runtime.launch(run_step)), flush=True)
