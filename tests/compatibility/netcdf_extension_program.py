"""Wrote the run in 0.5.0/netcdf-extension.tar.xz, and is an input of that run, so no byte of it may change."""
import sys

import reprise

runtime = reprise.Runtime()
field = runtime.create_field("level", runtime.create_partition(4, 2))
for step in range(int(sys.argv[1])):
    runtime.save_fields(f"state_{step}.nc", {"level": field})
    runtime.wait(runtime.request_checkpoint())
