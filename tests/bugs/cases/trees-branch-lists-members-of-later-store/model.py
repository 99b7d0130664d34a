"""Lists an existing store after the checkpoint `start`, and saves over it. With argv[1], renames it first."""
import os
import sys

import reprise

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(4, 2))
runtime.wait(runtime.request_checkpoint("start"))
if sys.argv[1:]:
    os.rename(sys.argv[1], "state.zarr")
print(sorted(os.listdir("state.zarr")))
runtime.save_fields("state.zarr", {"level": level})
