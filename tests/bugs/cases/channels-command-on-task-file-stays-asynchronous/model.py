"""A command reads a task's file. Another reads wind.txt while a later task, which rewrites that file, is unfinished."""
import os
import subprocess
import time
from pathlib import Path

import reprise
from reprise import Read


def write_summary(tile: Read, should_wait: bool) -> int:
    Path("summary.txt").write_text("done\n")
    while should_wait and not Path("gate").exists():
        time.sleep(0.01)
    return 0


has_launcher = "REPRISE_FILE_SERVER" in os.environ
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
tile = runtime.create_field("level", tiles)[tiles[0]]
Path("wind.txt").write_text("1\n")
runtime.wait(runtime.launch(write_summary, tile, False))
subprocess.run(["cat", "summary.txt"], check=True)
result = runtime.launch(write_summary, tile, has_launcher)
runtime.flush_launches()
Path("wind.txt").write_text("2\n")
subprocess.run("cat wind.txt; touch gate", shell=True, check=True)
runtime.wait(result)
