import sys
import time

import h5py
import reprise


def read_level() -> int:
    time.sleep(0.1)
    with h5py.File("mesh.h5", "r") as file:
        return int(file["level"][()])


def print_sum(name: str) -> None:
    print(name, int(runtime.wait(runtime.reduce("sum", runtime.launch_index(read_level, 4)))))


with h5py.File("mesh.h5", "w") as mesh:
    mesh["level"] = mesh["wind"] = 1
runtime = reprise.Runtime()
with h5py.File("mesh.h5", "r") as mesh:
    if sys.argv[1] == "control":
        for name in mesh:
            print_sum(name)
    else:
        mesh.visit(print_sum)
