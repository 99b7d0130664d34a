"""Saves the model time, a NumPy array of rank 0, as an attribute of a store, and loads it again."""
import sys

import numpy as np
import reprise

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(10, 2))
model_time = np.array(3600.75)  # The type of dataset["time"][-1].values in xarray.
try:
    runtime.save_fields(
        "state.zarr", {"level": level}, {"time": float(model_time) if sys.argv[1] == "control" else model_time}
    )
    print("time", runtime.load_fields("state.zarr", {"level": level})["time"])
except (TypeError, ValueError, reprise.Error):
    print("refused")
