"""Usage: model.py write|look_up trigger|control. The first argument selects what follows the checkpoint `base`."""

import os
import sys
from pathlib import Path

import reprise


def write_alarm(path: reprise.OutputFile) -> None:
    Path(path).write_text("alarm\n")


def is_flooded() -> bool:
    return False


runtime = reprise.Runtime()
predicate = runtime.launch(is_flooded)
if sys.argv[2] == "trigger":
    runtime.launch(write_alarm, "alarm.txt", predicate=predicate)
runtime.wait(runtime.request_checkpoint("base"))
if sys.argv[1] == "write":
    runtime.launch(write_alarm, "alarm.txt")
else:
    print(os.listdir("."), os.path.exists("alarm.txt"))
