"""Appends to an HDF5 history in `main`, and sums it in tasks. With the argument `flush`, it flushes in each step."""
import sys

import h5py
import reprise


def sum_history() -> float:
    with h5py.File("history.h5", "r") as file:
        return float(file["level"][:].sum())


runtime = reprise.Runtime()
with h5py.File("history.h5", "w") as history:
    level = history.create_dataset("level", data=[100.0], maxshape=(None,))
    history.flush()
    for step in range(1, 4):
        level.resize((step + 1,))
        level[step] = step
        if sys.argv[1] == "flush":
            history.flush()
        print(runtime.wait(runtime.launch(sum_history)), end=" ")
print()
