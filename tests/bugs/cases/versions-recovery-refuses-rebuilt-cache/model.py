"""Usage: model.py METHOD. A task builds a cache that the program has not found. Waits for REPRISE_DIRECT_PATHS."""

import os
import sys
import time
from pathlib import Path

import reprise

TABLE = Path("cache/table.txt")


def build_cache(tile: reprise.ReadWrite, method: str) -> int:
    if method != "rename":
        TABLE.write_text("30")
    elif not TABLE.exists():
        os.makedirs("cache.new", exist_ok=True)
        Path("cache.new/table.txt").write_text("30")
        os.rename("cache.new", "cache")
    return int(TABLE.read_text())


def wait_for_marker(tile: reprise.ReadWrite) -> int:
    while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    return 12


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
if not TABLE.exists():
    print("no cache", file=sys.stderr)
print("start", flush=True)
value = runtime.wait(runtime.launch(build_cache, level[tiles[0]], sys.argv[1]))
print("built", flush=True)
print("sum", value + runtime.wait(runtime.launch(wait_for_marker, level[tiles[0]])))
