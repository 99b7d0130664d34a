"""Selects the external solver of each step by a copy."""
import shutil
import subprocess
import sys
import time
from pathlib import Path

import reprise
from reprise import ReadWrite

IS_CONTROL = sys.argv[1] == "control"


def run_solver(level: ReadWrite) -> float:
    time.sleep(0.02)
    return subprocess.call(["./solver"])


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
futures = []
for step in range(1, 7):
    if IS_CONTROL:
        Path("solver").unlink(missing_ok=True)
    shutil.copy("/bin/true" if step % 2 else "/bin/false", "solver")
    futures.append(runtime.reduce("max", runtime.launch_index(run_solver, 2, level[tiles])))
print(*[int(runtime.wait(future)) for future in futures])
