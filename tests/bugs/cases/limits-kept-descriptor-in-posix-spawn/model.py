"""A task counts the rows of table.txt with `wc`, through a descriptor that an earlier task has opened."""

import functools
import os
import sys
from pathlib import Path

import reprise


@functools.cache
def open_table() -> int:
    return os.open("table.txt", os.O_RDONLY)


def prepare_table(tile: reprise.ReadWrite) -> int:
    open_table()
    return 0


def count_rows(tile: reprise.ReadWrite) -> int:
    reader, writer = os.pipe()
    actions = [(os.POSIX_SPAWN_DUP2, open_table(), 0), (os.POSIX_SPAWN_DUP2, writer, 1)]
    os.waitpid(os.posix_spawnp("wc", ["wc", "-l"], os.environ, file_actions=actions), 0)
    return int(os.read(reader, 100))


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
tile = runtime.create_field("level", tiles)[tiles[0]]
Path("table.txt").write_text("first\n")
if sys.argv[1] == "trigger":
    runtime.wait(runtime.launch(prepare_table, tile))
with open("table.txt", "a") as table:
    table.write("second\n")
print("rows", runtime.wait(runtime.launch(count_rows, tile)))
