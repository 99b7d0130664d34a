"""Two tasks append a row to one output. The markers only fix an order that occurs by itself in a loop."""
import sys
import time
from pathlib import Path

import reprise

MARKERS = Path(sys.argv[1])


def wait_for_marker(name: str) -> None:
    deadline = time.monotonic() + 3  # With synchronous outputs, the marker follows the task.
    while not (MARKERS / name).exists() and time.monotonic() < deadline:
        time.sleep(0.01)


def append_row(state: reprise.ReadWrite, step: int, should_look_up: bool, path: reprise.OutputFile) -> None:
    history = Path("history.txt")
    rows = history.read_text() if should_look_up and history.exists() else ""
    (MARKERS / "looked-up").touch()
    wait_for_marker("launched")
    Path(path).write_text(f"{rows}{step}\n")


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
state = runtime.create_field("state", tiles)[tiles.whole]
runtime.launch(append_row, state, 0, sys.argv[2] == "trigger", "history.txt")
runtime.flush_launches()
wait_for_marker("looked-up")
runtime.launch(append_row, state, 1, True, "history.txt")
(MARKERS / "launched").touch()
