"""Prints each step with the time, and a message in the first ten while the file in the first argument exists."""
import os
import sys
import time

from small_model import Model

model = Model()
for step in range(200):
    if step < 10 and os.path.exists(sys.argv[1]):
        print("the machine is slow")
    print("step", step, model.advance_step(step), time.time(), flush=True)
