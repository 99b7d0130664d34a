"""A task prints a table into its output file, and `main` captures a printed summary for model.log."""
import contextlib
import io
import sys
import time

import reprise
from reprise import OutputFile, Read


def write_table(tile: Read, path: OutputFile) -> int:
    with open(path, "w") as file, contextlib.redirect_stdout(file):
        for row in range(30):
            time.sleep(0.01)
            print("table", row, tile.sum())
    return row


def print_summary(file=None):
    for row in range(10):
        time.sleep(0.01)
        print("summary", row, file=file)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 1)
level = runtime.create_field("level", tiles)
for step in range(3):
    future = runtime.launch(write_table, level[tiles.whole], f"table_{step}.txt")
    runtime.flush_launches()
    time.sleep(0.1)
    summary = io.StringIO()
    if sys.argv[1] == "redirect":
        with contextlib.redirect_stdout(summary):
            print_summary()
    else:
        print_summary(summary)
    with open("model.log", "a") as log:
        log.write(summary.getvalue())
    runtime.wait(future)
