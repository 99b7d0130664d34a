import functools
import multiprocessing
import sys
import time
from pathlib import Path

import numpy as np
import reprise

IS_CONTROL = sys.argv[1] == "control"


@functools.cache
def map_flux() -> np.memmap:
    return np.memmap("flux.bin", mode="r+")


def store_flux(step: int) -> None:
    map_flux()[:] = step
    map_flux().flush()


def read_flux() -> int:
    time.sleep(0.1)
    return Path("flux.bin").read_bytes()[0]


Path("flux.bin").write_bytes(bytes(100))
pool = multiprocessing.Pool(1)
runtime = reprise.Runtime()
futures = []
for step in range(1, 7):
    pool.apply(store_flux, (step,))
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if IS_CONTROL:
        runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
