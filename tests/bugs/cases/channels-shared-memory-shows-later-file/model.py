"""A task asks a child of `main` for the value of wind.txt, which `main` changes."""
import mmap
import os
import time
from pathlib import Path

import reprise
from reprise import Read

memory = mmap.mmap(-1, 2)


def serve_request() -> None:
    while not memory[0]:
        time.sleep(0.01)
    memory[1] = int(Path("wind.txt").read_text())


def request_wind(tile: Read) -> int:
    time.sleep(1)
    memory[0] = 1
    while not memory[1]:
        time.sleep(0.01)
    return memory[1]


Path("wind.txt").write_text("1")
if (pid := os.fork()) == 0:
    serve_request()
    os._exit(0)
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
wind = runtime.launch(request_wind, runtime.create_field("level", tiles)[tiles[0]])
Path("wind.txt").write_text("2")
print("wind", runtime.wait(wind))
os.waitpid(pid, 0)
