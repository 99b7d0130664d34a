"""Prints a duration, and then the model time and the elapsed tenths of a second in each step.

Arguments: a direct path, a format. The set-up takes longer once that path exists, as on a loaded machine.
"""
import os
import sys
import time

from small_model import Model

model = Model()
start_time = time.monotonic()
setup_seconds = 1.05 if os.path.exists(sys.argv[1]) else 0.05
time.sleep(setup_seconds)
has_fixed_unit = sys.argv[2] == "fixed"
duration = f"{setup_seconds:.2f} s" if has_fixed_unit or setup_seconds > 1 else f"{setup_seconds * 1000:.0f} ms"
print("the set-up took", duration, flush=True)
for step in range(30):
    model.advance_step(step)
    time.sleep(max(0, start_time + setup_seconds + 0.1 * (step + 1) - time.monotonic()))
    print(f"day={step / 4:.2f} elapsed={int(10 * (time.monotonic() - start_time))}", flush=True)
