"""Polls for observations.txt for two seconds, more often if the direct file `fast` exists, and uses the result."""
import os
import time
from pathlib import Path

from small_model import Model

GATES = Path(os.environ["REPRISE_DIRECT_PATHS"])

model = Model()
deadline = time.monotonic() + 2
while not (is_found := os.path.exists("observations.txt")) and time.monotonic() < deadline:
    time.sleep(0 if (GATES / "fast").exists() else 0.5)
print("found", is_found, flush=True)
while not (GATES / "continue").exists():
    time.sleep(0.05)
print("level", model.advance_step(is_found))
