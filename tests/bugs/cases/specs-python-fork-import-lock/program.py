import multiprocessing
import sys
import time

import reprise
from reprise import OutputFile, Read

if sys.argv[1] == "1":
    import csv  # noqa: F401


def write_table(tile: Read, path: OutputFile):
    time.sleep(0.05)  # The computation of the diagnostics.
    import csv  # noqa: F811

    with open(path, "w") as file:
        csv.writer(file).writerow(tile)


def compute_square(value):
    return value * value


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 8)
level = runtime.create_field("level", tiles)
runtime.launch_index(write_table, 8, level[tiles], "table{}.csv")
with multiprocessing.get_context("fork").Pool(2) as pool:
    print(pool.map(compute_square, range(4)))
