"""Usage: model.py KIND [control]. Tasks keep an existing input open or mapped, which `main` then overwrites."""
import functools
import mmap
import os
import sys
import time

import reprise

KIND = sys.argv[1]


@functools.cache
def open_flux() -> int:
    return os.open("flux.txt", os.O_RDWR if KIND == "deferred" else os.O_RDONLY)


@functools.cache
def map_flux() -> mmap.mmap:
    return mmap.mmap(open_flux(), 0, access=mmap.ACCESS_READ)


def read_flux(delay_seconds: float) -> int:
    time.sleep(delay_seconds)
    if sys.argv[2:] == ["control"]:
        with open("flux.txt") as file:
            return int(file.read())
    return int(map_flux()[:1] if KIND == "mapping" else os.pread(open_flux(), 1, 0))


runtime = reprise.Runtime()
futures = []
# The task of step 2 follows those of the later steps, and must still see the original.
for step, delay_seconds in enumerate([0.0, 0.3, 0.0, 0.0], 1):
    if step > 2:
        with open("flux.txt", "r+") as file:
            file.write(str(step))
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2, delay_seconds)))
    if step == 1:
        runtime.wait(futures[0])
print(*[int(runtime.wait(future)) for future in futures])
