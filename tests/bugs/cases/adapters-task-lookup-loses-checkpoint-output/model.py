"""A task reads state.txt between two versions. The argument names who looks at it before the checkpoint."""

import sys
from pathlib import Path

import reprise


def read_state() -> int:
    try:
        return int(Path("state.txt").read_text())
    except FileNotFoundError:
        return 0


def write_state(step: int, path: reprise.OutputFile) -> None:
    Path(path).write_text(str(step))


runtime = reprise.Runtime()
if sys.argv[1] == "task":
    runtime.launch(read_state)
runtime.launch(write_state, 1, "state.txt")
if sys.argv[1] == "main":
    Path("state.txt").stat()
runtime.wait(runtime.request_checkpoint())
saved_step = runtime.launch(read_state)
runtime.launch(write_state, 2, "state.txt")
print(runtime.wait(saved_step))
