"""Advances a field. It reads no file and writes none."""
from small_model import Model

model = Model()
for step in range(10):
    model.advance_step(step)
