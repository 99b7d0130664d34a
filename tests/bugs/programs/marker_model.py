"""Usage: marker_model.py touch|store. Changes two files in turn, and counts how often the second is newer."""
import mmap
import os
import sys

from small_model import Model


def advance_steps() -> None:
    for _ in range(3):
        model.advance_step(1)


model = Model()
newer_count = 0
with open("a.bin", "w+b", buffering=0) as first, open("b.bin", "w+b", buffering=0) as second:
    first.write(b".")
    second.write(b".")
    for _ in range(50):
        if sys.argv[1] == "touch":
            os.utime(first.fileno())
            advance_steps()
            os.utime("b.bin")
        else:
            # Only the first store to a mapping sets the time.
            with mmap.mmap(second.fileno(), 0) as second_bytes, mmap.mmap(first.fileno(), 0) as first_bytes:
                first_bytes[0] = 1
                advance_steps()
                second_bytes[0] = 1
        newer_count += os.stat("b.bin").st_mtime_ns > os.stat("a.bin").st_mtime_ns
model.runtime.wait(model.runtime.request_checkpoint())
for step in range(200):
    print("step", step, model.advance_step(step), flush=True)
print("newer", newer_count)
