"""Tasks examine the output directory before each output, and one finally reads an output."""
import glob
import os
import sys
import time

import reprise
from reprise import OutputFile, ReadWrite


def count_outputs(level: ReadWrite, step: int) -> int:
    return len(glob.glob("out/*")) + 100 * os.path.exists(f"out/{step}")


def write_output(level: ReadWrite, path: OutputFile, step: int):
    with open(path, "w") as file:
        file.write(str(step))


def read_output(level: ReadWrite, path: str) -> int:
    with open(path) as file:
        return int(file.read())


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
tile = runtime.create_field("level", tiles)[tiles[0]]
counts = []
for step in range(5):
    counts.append(runtime.launch(count_outputs, tile, step))
    runtime.launch(write_output, tile, f"out/{step}", step)
    runtime.read(tile)
    time.sleep(0.05)
last_value = 4 if sys.argv[1] == "control" else runtime.wait(runtime.launch(read_output, tile, "out/4"))
print(*[runtime.wait(count) for count in counts])
print(last_value)
