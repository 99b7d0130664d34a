"""Loads a 64-bit seed from the attributes of a store that zarr has written, and of one that save_fields has written."""
import sys

import numpy as np
import reprise
import zarr

seed = 2**62 + 1 if sys.argv[1] == "control" else 2**64 - 59
runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(10, 2))
group = zarr.open_group("foreign.zarr", "w")
group.array("level", np.zeros(10))
group.attrs["seed"] = seed
changed_values = []
for path in ("foreign.zarr", "own.zarr"):
    try:
        if path == "own.zarr":
            runtime.save_fields(path, {"level": level}, {"seed": seed})
        value = runtime.load_fields(path, {"level": level})["seed"]
    except (TypeError, ValueError, reprise.Error):
        continue
    if value not in (seed, str(seed)):
        changed_values.append(f"{path} gives {value} for {seed}")
print(", ".join(changed_values) or "no changed value")
