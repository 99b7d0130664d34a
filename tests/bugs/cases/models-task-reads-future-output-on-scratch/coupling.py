"""Two components exchange a value through scratch/state.txt."""
import os
import time

import reprise
from reprise import OutputFile, Read

PATH = "scratch/state.txt"


def write_state(tile: Read, value: int, path: OutputFile):
    with open(path, "w") as file:
        print(value, file=file)


def read_state(tile: Read) -> int:
    with open(PATH) as file:
        return int(file.read())


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
tile = runtime.create_field("level", tiles)[tiles[0]]
runtime.launch(write_state, tile, 1, PATH)
os.chmod(PATH, 0o664)
runtime.wait(runtime.launch(read_state, tile))
runtime.wait(runtime.request_checkpoint())
value = runtime.wait(runtime.launch(read_state, tile))
runtime.launch(write_state, tile, 2, PATH)
runtime.wait(runtime.launch(read_state, tile))
print("pause")
time.sleep(3)
runtime.wait(runtime.launch(read_state, tile))
print("value", value)
