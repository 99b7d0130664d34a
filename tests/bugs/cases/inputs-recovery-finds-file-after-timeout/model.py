"""Looks ten times for observations.txt, waits for the file in the first argument, and passes the result to a step."""
import os
import sys
import time

from small_model import Model

model = Model()
is_found = any(os.path.exists("observations.txt") for _ in range(10))
print("found", is_found, flush=True)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
print("level", model.advance_step(is_found))
