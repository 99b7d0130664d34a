"""Usage: model.py BARRIER first|extended. The extension saves a new store, and removes the previous one."""

import os
import shutil
import sys
import time
from pathlib import Path

import reprise

BARRIER = Path(sys.argv[1])


def advance_level(tile: reprise.ReadWrite) -> float:
    tile[0] += 1
    return tile[0]


def wait_at_barrier() -> int:
    (BARRIER / "reached").touch()
    while not (BARRIER / "open").exists():
        time.sleep(0.01)
    return 0


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
runtime.save_fields("out/restart_1.zarr", {"level": level})
runtime.wait(runtime.launch(advance_level, level[tiles[0]]))
runtime.wait(runtime.request_checkpoint())
if sys.argv[2] == "extended":
    runtime.wait(runtime.launch(advance_level, level[tiles[0]]))
    runtime.wait(runtime.request_checkpoint())
    runtime.wait(runtime.launch(wait_at_barrier))
    runtime.save_fields("out/restart_2.zarr", {"level": level})
    shutil.rmtree("out/restart_1.zarr")
    print(os.listdir("out"))
