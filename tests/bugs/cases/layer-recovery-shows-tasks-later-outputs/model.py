"""A task tests whether the output of its step already exists."""
import os
import time

import reprise
from reprise import OutputFile, ReadWrite


def count_existing_output(level: ReadWrite, path: str):
    level += os.path.exists(path)


def write_output(level: ReadWrite, path: OutputFile):
    time.sleep(0.03)
    with open(path, "w") as file:
        file.write(str(level[0]))


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
tile = runtime.create_field("level", tiles)[tiles[0]]
for step in range(100):
    runtime.launch(count_existing_output, tile, f"out/{step}")
    runtime.launch(write_output, tile, f"out/{step}")
    runtime.read(tile)
    if step == 40:
        runtime.wait(runtime.request_checkpoint())
print("found", int(runtime.read(tile)[0]))
