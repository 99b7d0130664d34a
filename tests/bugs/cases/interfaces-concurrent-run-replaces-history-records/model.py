"""A member of an ensemble. Arguments: the rate, the step count, and a file that must exist before the first step."""

import os
import sys
import time

import reprise

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(8, 2))
runtime.append_fields("history.zarr", {"level": level}, 0)
runtime.wait(runtime.request_checkpoint())
print("started")
while not os.path.exists(sys.argv[3]):
    time.sleep(0.05)
for step in range(1, int(sys.argv[2]) + 1):
    level[:] = int(sys.argv[1]) * step
    runtime.append_fields("history.zarr", {"level": level}, step)
