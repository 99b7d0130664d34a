"""Prints the duration of each step in the format sys.argv[1]."""
import sys
import time

from small_model import Model

model = Model()
for step in range(1200):
    start_time = time.monotonic()
    total = model.advance_step(step)
    print("step", step, total, "seconds", format(round(time.monotonic() - start_time, 4), sys.argv[1]))
