"""Passes the step to an external command through the environment."""
import os
import subprocess
import sys
import time

import reprise
from reprise import ReadWrite

IS_CONTROL = sys.argv[1] == "control"


def run_command(level: ReadWrite) -> float:
    time.sleep(0.02)
    return subprocess.call("exit $STEP", shell=True) if IS_CONTROL else os.system("exit $STEP") >> 8


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
futures = []
for step in range(1, 7):
    os.environ["STEP"] = str(step)
    futures.append(runtime.reduce("max", runtime.launch_index(run_command, 2, level[tiles])))
print(*[int(runtime.wait(future)) for future in futures])
