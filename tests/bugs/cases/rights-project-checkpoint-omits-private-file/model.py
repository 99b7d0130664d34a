"""Appends a row to log.txt, and saves a checkpoint."""
from small_model import Model

model = Model()
with open("log.txt", "a") as log:
    print(model.advance_step(1), file=log)
model.runtime.wait(model.runtime.request_checkpoint())
