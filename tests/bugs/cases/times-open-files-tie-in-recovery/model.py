"""Writes to two open files in turn, with a step in between, and counts how often the second one is newer."""
import os

from small_model import Model

model = Model()
newer_count = 0
with open("a.bin", "wb", buffering=0) as first, open("b.bin", "wb", buffering=0) as second:
    for _ in range(50):
        first.write(b".")
        for _ in range(3):
            model.advance_step(1)
        second.write(b".")
        newer_count += os.stat("b.bin").st_mtime_ns > os.stat("a.bin").st_mtime_ns
model.runtime.wait(model.runtime.request_checkpoint())
for step in range(200):
    print("step", step, model.advance_step(step), flush=True)
print("newer", newer_count)
