"""Polls for observations.txt, and waits after its tenth attempt for the file in the first argument."""
import itertools
import os
import sys
import time

from small_model import Model

model = Model()
model.advance_step(1)
for attempt in itertools.count(1):
    if os.path.exists("observations.txt"):
        break
    if attempt == 10:
        print("still waiting", flush=True)
        while not os.path.exists(sys.argv[1]):
            time.sleep(0.05)
print("level", model.advance_step(attempt))
