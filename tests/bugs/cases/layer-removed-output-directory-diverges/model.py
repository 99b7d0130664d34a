"""Writes an output to a directory for each step, and removes that directory."""
import os
import shutil
import sys

import reprise
from reprise import OutputFile, ReadWrite


def write_output(level: ReadWrite, path: OutputFile):
    with open(path, "w") as file:
        file.write("0")


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
for step in range(150):
    if sys.argv[1] == "control":
        os.mkdir(f"step-{step}")
    runtime.launch(write_output, level[tiles[0]], f"step-{step}/level.txt")
    shutil.rmtree(f"step-{step}")
print("done")
