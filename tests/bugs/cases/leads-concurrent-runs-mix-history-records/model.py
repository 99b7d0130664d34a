"""Appends an initial record, waits for a file, and appends another. Arguments: the level of that, the file."""

import os
import sys
import time

import reprise

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(4, 1))
runtime.append_fields("history.zarr", {"level": level}, 0)
runtime.wait(runtime.request_checkpoint())
print("started", flush=True)
while not os.path.exists(sys.argv[2]):
    time.sleep(0.001)
level[:] = int(sys.argv[1])
runtime.append_fields("history.zarr", {"level": level}, 1)
