"""Appends one row through the working directory in /proc, and one through a descriptor there."""
import os

from small_model import Model

directory = os.open(".", os.O_RDONLY)
for path in ("/proc/self/cwd/cwd.txt", f"/proc/self/fd/{directory}/descriptor.txt"):
    with open(path, "a") as rows:
        rows.write("row\n")
print(Model().advance_step(0))
