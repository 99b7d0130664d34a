"""Tasks keep an existing input open, which `main` overwrites between the launches."""
import functools
import os
import sys
from pathlib import Path

import reprise


@functools.cache
def open_flux() -> int:
    return os.open("flux.txt", os.O_RDONLY)


def read_flux() -> int:
    return int(os.pread(open_flux(), 16, 0))


runtime = reprise.Runtime()
for step in range(1, 4):
    if step > 1 or sys.argv[1] == "control":
        Path("flux.txt").write_text(str(step))
    print(runtime.wait(runtime.reduce("max", runtime.launch_index(read_flux, 2))))
