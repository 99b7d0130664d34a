"""Writes a restart file in each step, and renames it. Usage: model.py STEP_COUNT [--wait]."""

import os
import sys

import reprise


def write_step(path: reprise.OutputFile, step: int) -> None:
    with open(path, "w") as file:
        file.write(f"{step}\n")


def get_value(value: int) -> int:
    return value


runtime = reprise.Runtime()
for step in range(1, int(sys.argv[1]) + 1):
    runtime.wait(runtime.launch(get_value, step))
    runtime.launch(write_step, "restart.tmp", step)
    os.rename("restart.tmp", "restart.txt")
    if "--wait" in sys.argv:
        runtime.wait(runtime.launch(get_value, step))
runtime.request_checkpoint()
