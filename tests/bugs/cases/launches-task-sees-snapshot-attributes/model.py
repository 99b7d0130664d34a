import os
import sys

import reprise

IS_CONTROL = sys.argv[1] == "control"


def read_flux() -> int:
    status = os.stat("flux.bin")
    with open("flux.bin", "rb") as file:
        link_count = os.fstat(file.fileno()).st_nlink
    return status.st_size if IS_CONTROL else 100 * link_count + 10 * status.st_nlink + (status.st_blocks > 0)


open("flux.bin", "wb").close()
runtime = reprise.Runtime()
futures = []
for step in range(1, 3):
    with open("flux.bin", "r+b") as file:
        file.write(bytes([step]) * 300000)
    os.link("flux.bin", f"flux-{step}.bin")
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
