"""Tasks keep their input open."""
import functools
import os
import sys
from pathlib import Path

import reprise
from reprise import ReadWrite

IS_CONTROL = sys.argv[1] == "control"


@functools.lru_cache(0 if IS_CONTROL else 1)
def open_flux():
    return open("flux.txt", "rb")


def read_value(level: ReadWrite) -> float:
    file = open_flux()
    return float(os.pread(file.fileno(), 16, 0))


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
futures = []
for step in range(1, 7):
    if futures:
        runtime.wait(futures[-1])
    Path("flux.txt").write_text(str(step))
    futures.append(runtime.reduce("max", runtime.launch_index(read_value, 2, level[tiles])))
print(*[int(runtime.wait(future)) for future in futures])
