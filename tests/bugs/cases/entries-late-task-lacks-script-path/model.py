"""Ends with the launch of an output whose task uses the path of this script."""
import sys
import time
from pathlib import Path

import reprise
from reprise import OutputFile


def write_summary(path: OutputFile) -> int:
    time.sleep(0.3)
    return Path(path).write_text(f"written by {Path(__file__).name}\n")


runtime = reprise.Runtime()
character_count = runtime.launch(write_summary, "summary.txt")
if sys.argv[1] == "control":
    runtime.wait(character_count)
