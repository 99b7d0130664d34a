"""Appends to an HDF5 history in `main`, and sums it in tasks. The argument is `open` or `closed`."""
import sys

import h5py
import reprise


def sum_history() -> float:
    with h5py.File("history.h5", "r") as file:
        return float(file["level"][:].sum())


runtime = reprise.Runtime()
history = h5py.File("history.h5", "w", libver="latest")
history.create_dataset("level", data=[1.0, 2.0, 3.0])
history.flush()
if sys.argv[1] == "closed":
    history.close()
print("sum", runtime.wait(runtime.reduce("sum", runtime.launch_index(sum_history, 3))))
history.close()
