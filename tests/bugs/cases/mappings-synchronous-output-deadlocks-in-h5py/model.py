import sys
import time

import h5py
import reprise
from reprise import OutputFile


def write_level(path: OutputFile):
    time.sleep(0.1)
    with h5py.File(path, "w") as file:
        file["level"] = 4


def launch_output(name: str) -> None:
    runtime.launch_index(write_level, 4, name + "{}.h5")


with h5py.File("mesh.h5", "w") as mesh:
    mesh["level"] = mesh["wind"] = 1
runtime = reprise.Runtime()
with h5py.File("mesh.h5", "r") as mesh:
    if sys.argv[1] == "control":
        for name in mesh:
            launch_output(name)
    else:
        mesh.visit(launch_output)
with h5py.File("wind3.h5", "r") as output:
    print(output["level"][()])
