"""Appends a record after one hour, and prints its stored time. With the argument `numpy`, the time is a
timedelta64[ns]."""
import sys

import numpy as np
import reprise

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(8, 2))
dates = np.array(["2024-03-01T00", "2024-03-01T01"], "datetime64[ns]")  # As xarray decodes a time coordinate.
try:
    runtime.append_fields("history.zarr", {"level": level}, dates[1] - dates[0] if sys.argv[1] == "numpy" else 3600,
                          time_units="seconds since 2024-03-01")
except (TypeError, ValueError, reprise.Error):
    print("refused")
else:
    print(np.fromfile("history.zarr/time/0")[0])
