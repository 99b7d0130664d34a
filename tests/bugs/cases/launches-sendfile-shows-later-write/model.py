import os
import sys
import time

import reprise

IS_CONTROL = sys.argv[1] == "control"


def read_flux() -> int:
    time.sleep(0.1)
    read_end, write_end = os.pipe()
    os.sendfile(write_end, descriptor, 0, 1)
    return os.read(read_end, 1)[0]


open("flux.bin", "wb").close()
descriptor = os.open("flux.bin", os.O_RDONLY)
runtime = reprise.Runtime()
futures = []
for step in range(1, 7):
    with open("flux.bin", "r+b") as file:
        file.write(bytes([step]) * 100)
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if IS_CONTROL:
        runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
