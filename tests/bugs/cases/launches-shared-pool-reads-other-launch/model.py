import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reprise

IS_CONTROL = sys.argv[1] == "control"


def read_flux() -> int:
    time.sleep(0.1)
    return pool.submit(Path("flux.bin").read_bytes).result()[0]


pool = ThreadPoolExecutor(1)
open("flux.bin", "wb").close()
runtime = reprise.Runtime()
futures = []
for step in range(1, 7):
    with open("flux.bin", "r+b") as file:
        file.write(bytes([step]) * 100)
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if IS_CONTROL:
        runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
