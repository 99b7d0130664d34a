"""A task asks a child of `main` for the value of wind.txt, which `main` changes."""
import os
import time
from pathlib import Path

import reprise
from reprise import Read


def wait_for_file(name: str) -> None:
    while not Path("mailbox", name).exists():
        time.sleep(0.01)


def request_wind(tile: Read) -> int:
    time.sleep(1)
    Path("mailbox/request").touch()
    wait_for_file("done")
    return int(Path("mailbox/reply").read_text())


Path("wind.txt").write_text("1")
if (pid := os.fork()) == 0:
    wait_for_file("request")
    Path("mailbox/reply").write_text(Path("wind.txt").read_text())
    Path("mailbox/done").touch()
    os._exit(0)
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
wind = runtime.launch(request_wind, runtime.create_field("level", tiles)[tiles[0]])
Path("wind.txt").write_text("2")
print("wind", runtime.wait(wind))
os.waitpid(pid, 0)
