"""Runs one member at a time, each in a scratch directory of its own."""
import contextlib
import os
import shutil

import numpy as np
import reprise
from reprise import Read


def run_member(tile: Read, member: int) -> float:
    os.mkdir(f"scratch_{member}")
    with contextlib.chdir(f"scratch_{member}"):
        np.savetxt("fort.10", tile + member)
        total = np.loadtxt("fort.10").sum()
    shutil.rmtree(f"scratch_{member}")
    return total


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for member in range(4):
    print(member, runtime.wait(runtime.launch(run_member, level[tiles[member % 2]], member)))
