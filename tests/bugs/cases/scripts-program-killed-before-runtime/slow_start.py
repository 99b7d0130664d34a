"""Needs 3 s for its set-up, as for reading a mesh, before it creates the Runtime."""
import time

from small_model import Model

time.sleep(3)
model = Model()
for step in range(20):
    print("step", step, model.advance_step(step))
