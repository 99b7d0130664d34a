"""Writes a result through the link of each member, catches a refused launch with `refuse`, and writes summaries."""

import os
import sys

import reprise
from reprise import OutputFile, ReadWrite


def write_value(path: OutputFile, value: int) -> None:
    with open(path, "w") as file:
        file.write(f"{value}\n")


def write_difference(path: OutputFile, first: ReadWrite, second: ReadWrite) -> None:
    write_value(path, int((first - second).sum()))


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for member in range(2):
    os.makedirs(f"year/{member}")
    os.symlink(f"year/{member}", f"member_{member}")
runtime.launch_index(write_value, 2, "member_{}/result.txt", 1)
if "refuse" in sys.argv:
    try:
        runtime.launch_index(write_difference, 2, "member_{}/result.txt", level[tiles], level[tiles])
    except reprise.Error:
        print("refused")
runtime.launch_index(write_value, 2, "summary_{}.txt", 2)
