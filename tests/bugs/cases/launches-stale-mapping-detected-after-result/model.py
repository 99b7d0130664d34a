import functools
import sys
import time

import numpy as np
import reprise

IS_CONTROL = sys.argv[1] == "control"


@functools.cache
def map_flux() -> np.memmap:
    return np.memmap("flux.bin", mode="r")


def read_flux() -> int:
    time.sleep(0.1)
    return int(map_flux()[0])


open("flux.bin", "wb").close()
runtime = reprise.Runtime()
futures = []
for step in range(1, 3):
    with open("flux.bin", "r+b") as file:
        file.write(bytes([step]) * 100)
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if IS_CONTROL:
        runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
