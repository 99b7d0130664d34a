"""Reads and increments restart.txt, and runs argv[1] steps."""

import sys
from pathlib import Path

import reprise


def add_step(level: int, step: int) -> int:
    return level + step


runtime = reprise.Runtime()
first_level = int(Path("restart.txt").read_text())
Path("restart.txt").write_text(str(first_level + 1))
for step in range(int(sys.argv[1])):
    print("step", step, runtime.wait(runtime.launch(add_step, first_level, step)))
