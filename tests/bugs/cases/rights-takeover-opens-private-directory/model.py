"""Protects an output in a private directory, waits for the file in the first argument, and prints that mode."""
import os
import sys
import time
from pathlib import Path

import reprise
from reprise import OutputFile, Read


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_text("result\n")


def wait_for_gate(tile: Read) -> int:
    while not os.path.exists(sys.argv[1]):
        time.sleep(0.05)
    return 0


os.mkdir("out", 0o700)
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 4)
level = runtime.create_field("level", tiles)
runtime.launch(write_tile, level[tiles[0]], "out/result.txt")
os.chmod("out/result.txt", 0o444)
runtime.wait(runtime.request_checkpoint())
print("waiting", flush=True)
runtime.wait(runtime.launch(wait_for_gate, level[tiles[0]]))
print(f"mode {os.stat('out').st_mode & 0o777:o}")
