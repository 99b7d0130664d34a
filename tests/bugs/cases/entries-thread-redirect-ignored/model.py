"""A thread of the program captures a report while a task captures the output of a solver."""
import contextlib
import io
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import reprise
from reprise import Read


def run_solver(tile: Read) -> int:
    with contextlib.redirect_stdout(io.StringIO()) as buffer:
        time.sleep(2)
    return len(buffer.getvalue())


def capture_report() -> str:
    with contextlib.redirect_stdout(io.StringIO()) as buffer:
        print("report")
    return buffer.getvalue()


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
level = runtime.create_field("level", tiles)
character_count = runtime.launch(run_solver, level[tiles[0]])
runtime.flush_launches()
time.sleep(0.7)
with ThreadPoolExecutor() as pool:
    report = capture_report() if sys.argv[1] == "control" else pool.submit(capture_report).result()
print(f"report {report!r}, and {runtime.wait(character_count)} characters in the task's buffer")
