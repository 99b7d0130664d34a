"""Usage: later_change.py KIND [wait]. Changes what a task reads after its launch, unless it waits first."""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reprise


def read_wind(kind: str) -> int:
    if kind == "environment":
        return int(os.environ["WIND"])
    if kind == "pool-environment":
        return int(pool.submit(os.environ.__getitem__, "WIND").result())
    if kind == "pool-directory":
        return int(pool.submit(Path.cwd).result().name)
    if kind == "mode":
        return os.stat("mesh.txt").st_mode & 0o7
    return int(pool.submit(Path("wind.txt").read_text).result() if kind == "pool" else Path("wind.txt").read_text())


def read_later(kind: str) -> int:
    time.sleep(1)
    return read_wind(kind)


def set_wind(value: int) -> None:
    os.environ["WIND"] = str(value)
    Path("wind.txt").write_text(str(value))
    os.chmod("mesh.txt", 0o640 + value)
    if sys.argv[1] == "pool-directory":
        directory = start_directory / str(value)
        directory.mkdir()
        (directory / "mesh.txt").touch()
        os.chdir(directory)


start_directory = Path.cwd()
pool = ThreadPoolExecutor(1)
pool.submit(int).result()
runtime = reprise.Runtime()
set_wind(4)
future = runtime.launch(read_later, sys.argv[1])
if sys.argv[2:] == ["wait"]:
    runtime.wait(future)
set_wind(6)
print("wind", runtime.wait(future))
