"""The output tasks import their library, and so does the program. The script lies beside the outputs."""
import sys
import time

import reprise
from reprise import OutputFile, Read, ReadWrite


def raise_level(level: ReadWrite):
    time.sleep(0.01)
    level += 1


def write_tile(level: Read, path: OutputFile):
    import gzip

    with gzip.open(path, "wb") as file:
        file.write(level.tobytes())


if sys.argv[1] == "before":
    import statistics
runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 8)
level = runtime.create_field("level", tiles)
for step in range(20):
    runtime.launch_index(raise_level, 8, level[tiles])
runtime.launch_index(write_tile, 8, level[tiles], "tile_{}.gz")

import statistics  # noqa: E402, F811

print("mean", statistics.mean(runtime.read(level[tiles.whole]).tolist()))
