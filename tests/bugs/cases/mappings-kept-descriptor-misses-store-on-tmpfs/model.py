import functools
import os
import time
from pathlib import Path

import numpy as np
import reprise


@functools.cache
def get_descriptor() -> int:
    return os.open("wind.bin", os.O_RDONLY)


def read_wind() -> int:
    return os.pread(get_descriptor(), 1, 0)[0]


Path("wind.bin").write_bytes(bytes(4096))
runtime = reprise.Runtime()
values = []
for step in range(8):
    if step >= 4:
        wind = np.memmap("wind.bin", mode="r+")
        wind[0] += 1
        del wind
    time.sleep(0.1)
    values.append(int(runtime.wait(runtime.reduce("min", runtime.launch_index(read_wind, 2)))))
print(*values, flush=True)
