"""Two tasks pass their tiles through the file argv[1]. Each reads it once both have written, or after 20 s."""

import os
import sys
import time
from pathlib import Path

import numpy as np
import reprise
from reprise import OutputFile, PointIndex, Read, ReadWrite

MARKERS = Path(os.environ["REPRISE_DIRECT_PATHS"])


def write_tile(tile: Read, path: OutputFile) -> None:
    np.savetxt(path, tile)


def advance_tile(tile: ReadWrite, point: PointIndex) -> None:
    path = sys.argv[1].format(point)
    (tile + point).tofile(path)
    (MARKERS / str(point)).touch()
    deadline = time.monotonic() + 20
    while not (MARKERS / str(1 - point)).exists() and time.monotonic() < deadline:
        time.sleep(0.01)
    tile[:] = np.fromfile(path)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch(write_tile, level[tiles[1]], "gauge.txt")
runtime.wait(runtime.request_checkpoint())
runtime.launch_index(advance_tile, 2, level[tiles])
print(runtime.read(level[tiles.whole]))
