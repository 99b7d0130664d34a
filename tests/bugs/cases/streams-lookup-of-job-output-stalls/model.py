"""Usage: model.py PATH. `main` looks up the size of PATH in each step, and prints a line."""
import os
import sys

from small_model import Model

model = Model()
for step in range(60):
    total = model.advance_step(step)
    os.path.getsize(sys.argv[1])
    print("step", step, total, flush=True)
