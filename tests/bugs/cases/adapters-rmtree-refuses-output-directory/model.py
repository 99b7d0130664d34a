"""Removes the directory of an output at varying times after its launch."""

import os
import shutil
import sys
import time

import reprise


def write_dump(path: reprise.OutputFile) -> None:
    open(path, "w").close()


runtime = reprise.Runtime()
for step in range(100):
    runtime.launch(write_dump, f"dumps_{step}/state.txt")
    runtime.flush_launches()
    time.sleep(step * 1e-5)
    if sys.argv[1] == "control":
        os.stat(f"dumps_{step}/state.txt")
    try:
        shutil.rmtree(f"dumps_{step}")
    except OSError as error:
        print(step, error)
