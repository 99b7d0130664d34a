"""Passes the input of each step through a mapped file."""
import sys
import time

import numpy as np
import reprise
from reprise import ReadWrite

IS_CONTROL = sys.argv[1] == "control"


def read_value(level: ReadWrite) -> float:
    time.sleep(0.02)
    return np.fromfile("flux.bin")[0]


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
flux = np.memmap("flux.bin", float, "w+", shape=(4,))
futures = []
for step in range(1, 7):
    if IS_CONTROL:
        flux = np.memmap("flux.bin", float, "r+")
    flux[:] = step
    flux.flush()
    futures.append(runtime.reduce("max", runtime.launch_index(read_value, 2, level[tiles])))
print(*[int(runtime.wait(future)) for future in futures])
