"""A Python main program with Python tasks and a compiled library."""
import sys
import time

import reprise
import solver


def advance_tile(level: reprise.ReadWrite) -> None:
    level += 1
    time.sleep(0.001)


with reprise.Runtime() as runtime:
    tiles = runtime.create_partition(80, 8)
    level = runtime.create_field("level", tiles)
    for step in range(20):
        runtime.launch_index(advance_tile, 8, level[tiles])
        checksum = solver.compute_checksum(sys.argv[1] == "control")
    print(checksum)
