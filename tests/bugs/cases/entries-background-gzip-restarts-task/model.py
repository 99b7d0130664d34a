"""Compresses a log in the background while a task runs a threaded solver with a scratch directory."""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reprise
from reprise import Read


def run_solver(tile: Read) -> int:
    os.mkdir("scratch")
    with ThreadPoolExecutor() as solver_pool:
        solver_pool.submit(time.sleep, 5).result()
    os.rmdir("scratch")
    return 1


def compress_log() -> int:
    return subprocess.call(["gzip", "--no-name", "steps.log"])


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
level = runtime.create_field("level", tiles)
result = runtime.launch(run_solver, level[tiles[0]])
runtime.flush_launches()
time.sleep(0.5)
Path("steps.log").write_text("step 0\n")
with ThreadPoolExecutor() as pool:
    exit_status = compress_log() if sys.argv[1] == "control" else pool.submit(compress_log).result()
print(exit_status, runtime.wait(result))
