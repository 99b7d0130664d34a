"""Requests the checkpoint "spin-up". With the argument "write" it then writes outputs, and otherwise looks for them."""
import os
import sys

import reprise
from reprise import OutputFile


def write_step(step: int, path: OutputFile) -> None:
    with open(path, "w") as file:
        file.write(f"{step}\n")


def count_files() -> int:
    return len(os.listdir("."))


def advance_step() -> int:
    return 0


runtime = reprise.Runtime()
runtime.launch(advance_step)
runtime.wait(runtime.request_checkpoint("spin-up"))
if sys.argv[1] == "write":
    for step, name in enumerate(["once", "twice", "twice", "edited", "continued"]):
        runtime.wait(runtime.request_checkpoint())
        runtime.launch(write_step, step, name)
    with open("continued", "a") as log:
        log.write("end\n")
elif sys.argv[1] == "list":
    print(os.listdir("."), runtime.wait(runtime.launch(count_files)))
