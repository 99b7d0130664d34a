"""Renames an output, and compresses it after a checkpoint."""
import os
import subprocess
import time
from pathlib import Path

import numpy as np
import reprise
from reprise import OutputFile, Read, ReadWrite


def advance_tile(tile: ReadWrite, duration_seconds: float) -> float:
    time.sleep(duration_seconds)
    tile += 1
    return tile.sum()


def write_tile(tile: Read, path: OutputFile):
    np.savetxt(path, tile)


def advance_model(duration_seconds: float) -> float:
    return runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles], duration_seconds)))


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch(write_tile, level[tiles[1]], "latest.txt")
os.rename("latest.txt", "level.txt")
advance_model(0.1)
runtime.wait(runtime.request_checkpoint())
advance_model(0.1)
status = subprocess.run(["gzip", "--no-name", "level.txt"]).returncode
Path("progress.txt").write_text(f"gzip has the status {status}\n")
advance_model(1.5)
