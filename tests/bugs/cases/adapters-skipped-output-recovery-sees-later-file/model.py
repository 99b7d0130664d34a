"""Uses state.txt after a skipped launch, as argv[1] selects. Prints its length once the marker `killed` exists."""

import os
import sys
import time
from pathlib import Path

import reprise

MARKERS, STATE = Path(os.environ["REPRISE_DIRECT_PATHS"]), Path("state.txt")


def is_output_due() -> bool:
    return False


def write_state(path: reprise.OutputFile) -> None:
    Path(path).write_text("later")


def read_state_length() -> int:
    return len(STATE.read_text()) if STATE.exists() else 0


runtime = reprise.Runtime()
is_due = runtime.launch(is_output_due)
runtime.wait(runtime.request_checkpoint())
if sys.argv[2] == "trigger":
    runtime.launch(write_state, STATE, predicate=is_due)
if sys.argv[1] == "append":
    with STATE.open("a") as state:
        state.write("+")
is_read_in_task = sys.argv[1] == "read-in-task"
length = runtime.wait(runtime.launch(read_state_length)) if is_read_in_task else read_state_length()
if sys.argv[1] != "append":
    runtime.launch(write_state, STATE)
    STATE.exists()  # Waits for the publication.
(MARKERS / "pid.new").write_text(str(os.getpid()))
(MARKERS / "pid.new").rename(MARKERS / "pid")
while not (MARKERS / "killed").exists():
    time.sleep(0.01)
print(length)
