"""Prints five steps with their timings, and waits for the direct path. Once that exists, it prints more."""
import os
import time

from small_model import Model

model = Model()
for step in range(5):
    model.advance_step(step)
    if os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        print("still running")
    print("step", step, time.monotonic(), flush=True)
while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
    time.sleep(0.02)
