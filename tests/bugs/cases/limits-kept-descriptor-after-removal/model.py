"""Two tasks count the rows of table.txt through one descriptor, before and after `main` appends a row."""

import functools
import os
import sys
from pathlib import Path

import reprise


@functools.cache
def open_table() -> int:
    return os.open("table.txt", os.O_RDONLY)


def count_rows() -> int:
    return os.pread(open_table(), 100, 0).count(b"\n")


runtime = reprise.Runtime()
Path("table.txt").write_text("first\n")
first_count = runtime.wait(runtime.launch(count_rows))
with open("table.txt", "a") as table:
    table.write("second\n")
if sys.argv[1] == "trigger":
    os.remove("table.txt")
print("rows", first_count, runtime.wait(runtime.launch(count_rows)))
