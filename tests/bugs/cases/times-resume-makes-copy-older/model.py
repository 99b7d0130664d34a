"""Rewrites a file in each even step, and has `cp -up` refresh its backup in each step. Argument: the step count."""
import subprocess
import sys
from pathlib import Path

from small_model import Model

model = Model()
for step in range(int(sys.argv[1])):
    if step % 2 == 0:
        Path("state.txt").write_text(f"{step}\n")
    is_copied = subprocess.check_output(["cp", "-upv", "state.txt", "backup.txt"]) != b""
    with open("copies.txt", "a") as log:
        print(step, is_copied, file=log)
    model.advance_step(step)
model.runtime.request_checkpoint()
