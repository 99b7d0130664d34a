"""Usage: model.py two-parameters | two-tasks. Writes level.txt and total.txt."""

import sys
from pathlib import Path

import reprise
from reprise import OutputFile, Read


def write_level(level: Read, path: OutputFile) -> None:
    Path(path).write_text(f"level {level.tolist()}\n")


def write_total(level: Read, path: OutputFile) -> None:
    Path(path).write_text(f"total {level.sum()}\n")


def write_both(level: Read, level_path: OutputFile, total_path: OutputFile) -> None:
    write_level(level, level_path)
    write_total(level, total_path)


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)[tiles.whole]
runtime.write(level, [1.0, 2.0])
if sys.argv[1] == "two-parameters":
    runtime.launch(write_both, level, "level.txt", "total.txt")
else:
    runtime.launch(write_level, level, "level.txt")
    runtime.launch(write_total, level, "total.txt")
