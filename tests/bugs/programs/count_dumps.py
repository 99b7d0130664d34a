"""Prints the number of dumps that a task lists. The argument 0 skips the launch of the only one, and 1 runs it."""

import glob
import sys

import reprise


def get_flag(flag: bool) -> bool:
    return flag


def write_dump(state: reprise.ReadWrite, path: reprise.OutputFile) -> None:
    open(path, "w").close()


def count_dumps(state: reprise.ReadWrite) -> int:
    return len(glob.glob("dump_*.csv"))


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
state = runtime.create_field("state", tiles)[tiles[1]]
runtime.launch(write_dump, state, "dump_1.csv", predicate=runtime.launch(get_flag, sys.argv[1] == "1"))
print(runtime.wait(runtime.launch(count_dumps, state)))
