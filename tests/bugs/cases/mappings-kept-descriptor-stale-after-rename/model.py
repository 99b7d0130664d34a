import functools
import os
import sys

import reprise

IS_CONTROL = sys.argv[1] == "control"


@functools.cache
def get_descriptor() -> int:
    return os.open("spinup/wind.bin", os.O_RDONLY)


def read_wind() -> int:
    return os.pread(get_descriptor(), 1, 0)[0]


os.mkdir("spinup")
writer = os.open("spinup/wind.bin", os.O_WRONLY | os.O_CREAT, 0o644)
runtime = reprise.Runtime()
values = []
for step in range(1, 5):
    if step == 2 and not IS_CONTROL:
        os.rename("spinup", "production")
    os.pwrite(writer, bytes([step]), 0)
    values.append(int(runtime.wait(runtime.reduce("max", runtime.launch_index(read_wind, 2)))))
print(*values, flush=True)
