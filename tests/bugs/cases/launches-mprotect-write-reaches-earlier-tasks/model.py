import ctypes
import mmap
import os
import sys
import time
from pathlib import Path

import reprise


def read_flux() -> int:
    time.sleep(0.1)
    return Path("flux.bin").read_bytes()[0]


Path("flux.bin").write_bytes(bytes(100))
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 100, mmap.PROT_READ, mmap.MAP_SHARED, os.open("flux.bin", os.O_RDWR), ctypes.c_long(0))
assert libc.mprotect(ctypes.c_void_p(address), 100, mmap.PROT_READ | mmap.PROT_WRITE) == 0
runtime = reprise.Runtime()
futures = []
for step in range(1, 7):
    ctypes.memset(address, step, 100)
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if sys.argv[1] == "control":
        runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
