"""Moves the results of the previous job aside, and advances a field for the number of steps in the first argument."""
import os
import sys

from small_model import Model

os.rename("results", "results.old")
model = Model()
for step in range(int(sys.argv[1])):
    model.advance_step(step)
model.runtime.request_checkpoint()
