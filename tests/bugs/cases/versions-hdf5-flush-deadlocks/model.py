"""Usage: model.py trigger|control. Launches tasks for each dataset of an input, in a callback of h5py."""

import os
import sys
import time

import h5py
import reprise


def write_summary(value: float, path: reprise.OutputFile) -> float:
    time.sleep(0.05)  # The computation.
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"%f\n" % value)
    if sys.argv[1] == "control":
        os.close(descriptor)
    return value


def process_dataset(name: str, dataset: h5py.Dataset) -> None:
    futures = [runtime.launch(write_summary, float(dataset[0]), f"{name}_{index}.txt") for index in range(8)]
    print(name, max([runtime.wait(future) for future in futures]))


runtime = reprise.Runtime()
with h5py.File("input.h5") as file:
    file.visititems(process_dataset)
