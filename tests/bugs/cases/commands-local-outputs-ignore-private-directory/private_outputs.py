"""Usage: private_outputs.py directory|file. Each of three tiles writes an output that `main` has made private."""
import os
import sys

import reprise
from reprise import OutputFile, Read


def write_tile(tile: Read, path: OutputFile):
    with open(path, "w") as file:
        file.write("confidential result\n")


runtime = reprise.Runtime()
tiles = runtime.create_partition(30, 3)
level = runtime.create_field("level", tiles)
os.mkdir("out", 0o700 if sys.argv[1] == "directory" else 0o755)
if sys.argv[1] == "file":
    for index in range(3):
        os.close(os.open(f"out/tile-{index}.txt", os.O_CREAT | os.O_WRONLY, 0o600))
runtime.launch_index(write_tile, 3, level[tiles], "out/tile-{}.txt")
