"""Waits for tasks that use h5py, while a thread wakes periodically."""
import sys
import threading
import time

import h5py
import reprise


def run_monitor() -> None:
    while True:
        time.sleep(0.2)


def read_level() -> int:
    time.sleep(0.1)
    with h5py.File("mesh.h5", "r") as file:
        return int(file["level"][()])


def print_sum(name: str) -> None:
    print(name, int(runtime.wait(runtime.reduce("sum", runtime.launch_index(read_level, 4)))))


with h5py.File("mesh.h5", "w") as mesh:
    mesh["level"] = mesh["wind"] = 1
threading.Thread(target=run_monitor, daemon=True).start()
runtime = reprise.Runtime()
with h5py.File("mesh.h5", "r") as mesh:
    if sys.argv[1] == "control":
        for name in list(mesh):
            print_sum(name)
    else:
        mesh.visit(print_sum)
