"""Writes files from tasks and from `main`, and logs their order by time before and after a checkpoint."""
import os
import sys
import time
from pathlib import Path

import reprise
from reprise import OutputFile, Read, ReadWrite

MODEL_TIME_SECONDS = 1125273600


def advance_tile(tile: ReadWrite) -> float:
    time.sleep(0.03)  # Exceeds a tick of the file system's clock. A fast-forward omits it.
    tile += 1
    return tile.sum()


def write_restart(tile: Read, is_dated: bool, path: OutputFile) -> None:
    Path(path).write_text(f"{tile.sum()}\n")
    if is_dated:
        os.utime(path, (MODEL_TIME_SECONDS, MODEL_TIME_SECONDS))


def advance_model() -> None:
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles])))


def read_descriptor_time(path: str) -> int:
    with open(path) as file:
        return os.fstat(file.fileno()).st_mtime_ns


def log_order() -> None:
    paths = sorted(Path().glob("restart-*"), key=os.path.getmtime)
    are_equal = all(read_descriptor_time(str(path)) == path.stat().st_mtime_ns for path in paths if "main" in path.name)
    with open("order.log", "a") as log:
        print(*paths, are_equal, file=log)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for index, writer in enumerate(["main", "task", "task", "main", "main", "store", "directory", "dated", "task", "main"]):
    name = f"restart-{9 - index}-{writer}"  # A tie would put the names in the reverse of the program order.
    if writer == "main":
        Path("partial").write_text("state\n")
        os.rename("partial", name)
    elif writer == "store":
        runtime.save_fields(name, {"level": level})
    elif writer == "directory":
        os.mkdir(name)
    else:
        runtime.launch(write_restart, level[tiles[index % 2]], writer == "dated", name)
    advance_model()
log_order()
runtime.wait(runtime.request_checkpoint("written"))
while not Path(sys.argv[1]).exists():
    time.sleep(0.01)
advance_model()
runtime.launch(write_restart, level[tiles[1]], False, "restart-00-task")
advance_model()
log_order()
