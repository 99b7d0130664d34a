"""Reads table.txt, leaves it open, and waits for the direct path after a checkpoint."""
import os
import time

from small_model import Model

table = open("table.txt")
source = table.read()
model = Model()
model.advance_step(source)
model.runtime.wait(model.runtime.request_checkpoint())
print("saved", flush=True)
while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
    time.sleep(0.02)
print(source)
