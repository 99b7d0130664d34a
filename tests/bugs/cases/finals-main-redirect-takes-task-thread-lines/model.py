"""A task captures the output of its thread while `main` captures a report."""
import contextlib
import io
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import reprise


def run_solver(tile: reprise.Read) -> int:
    with contextlib.redirect_stdout(io.StringIO()) as buffer, ThreadPoolExecutor() as pool:
        time.sleep(1)
        pool.submit(print, "solver").result()
    return len(buffer.getvalue())


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
level = runtime.create_field("level", tiles)
character_count = runtime.launch(run_solver, level[tiles[0]])
runtime.flush_launches()
time.sleep(0.5)
report = io.StringIO()
with contextlib.redirect_stdout(report) if sys.argv[1] == "trigger" else contextlib.nullcontext():
    time.sleep(1)
print(f"report {report.getvalue()!r}, and {runtime.wait(character_count)} characters in the task's buffer")
