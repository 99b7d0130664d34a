"""A task writes the residuals of a verbose solver to table.csv."""
import contextlib
import csv
import io
import sys

import reprise
from reprise import OutputFile, Read


def solve_system(writer) -> None:
    for iteration in range(3):
        print("solver: iteration", iteration)
        writer.writerow([iteration, 0.5**iteration])


def write_table(tile: Read, should_use_stdout: bool, path: OutputFile):
    with open(path, "w") as file, contextlib.redirect_stdout(file):
        print("iteration,residual")
        writer = csv.writer(sys.stdout if should_use_stdout else file)
        with contextlib.redirect_stdout(io.StringIO()):
            solve_system(writer)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 1)
level = runtime.create_field("level", tiles)
runtime.launch(write_table, level[tiles.whole], sys.argv[1] == "stdout", "table.csv")
