"""Writes peak.txt, replaces it if argv[1] is not 0, compresses it, and writes it again."""
import os
import subprocess
import sys

import numpy as np
import reprise
from reprise import OutputFile, Read


def write_peak(tile: Read, path: OutputFile):
    np.savetxt(path, tile)


def compute_excess(value: float) -> float:
    return value


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch(write_peak, level[tiles[1]], "peak.txt")
print("size", os.path.getsize("peak.txt"))
runtime.launch(write_peak, level[tiles[1]], "peak.txt", predicate=runtime.launch(compute_excess, float(sys.argv[1])))
print("gzip has the status", subprocess.run(["gzip", "--no-name", "peak.txt"]).returncode)
runtime.launch(write_peak, level[tiles[0]], "peak.txt")
print("size", os.path.getsize("peak.txt"))
