"""Counts the loads into a record with permuted members that are not refused."""
import sys

import reprise

VELOCITY = [("u", "f8"), ("v", "f8")]
TRIGGER_DTYPES = [([("velocity", VELOCITY)], [("velocity", VELOCITY[::-1])]),
                  ([*VELOCITY, ("w", "f8")], [*VELOCITY[::-1], ("omega", "f8")])]

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
difference_count = 0
for saved_dtype, loaded_dtype in TRIGGER_DTYPES if sys.argv[1] == "trigger" else [(VELOCITY, VELOCITY[::-1])]:
    runtime.save_fields("state.zarr", {"state": runtime.create_field("saved", tiles, saved_dtype)})
    try:
        runtime.load_fields("state.zarr", {"state": runtime.create_field("loaded", tiles, loaded_dtype)})
        difference_count += 1
    except reprise.Error:
        pass
print(difference_count, "results differ")
