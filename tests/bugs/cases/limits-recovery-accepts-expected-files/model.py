"""Adds the values of a cache that a task creates, of an input that a task removes, and of a file that arrives late."""

import sys
import time
from pathlib import Path

import reprise

CACHE, INPUT, FORCING = Path("cache.txt"), Path("inbox/a.txt"), Path("forcing.txt")


def read_input(tile: reprise.ReadWrite) -> int:
    return int(INPUT.read_text()) if INPUT.exists() else 7


def replace_input_by_cache(tile: reprise.ReadWrite) -> int:
    INPUT.unlink(missing_ok=True)
    return CACHE.write_text("30")


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
if not CACHE.exists():
    print("no cache", file=sys.stderr)
print("start", flush=True)
value = runtime.wait(runtime.launch(read_input, level[tiles[1]]))
runtime.wait(runtime.launch(replace_input_by_cache, level[tiles[0]]))
poll_count = 0
while not FORCING.exists() or poll_count < 5:
    poll_count += 1
    if poll_count == 5:
        print("polling", flush=True)
    time.sleep(0.02)
print("sum", value + int(CACHE.read_text()) + int(FORCING.read_text()))
