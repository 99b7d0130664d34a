"""Usage: model.py FILL_VALUE SAMPLE... Appends the mean of the samples to history.zarr."""

import sys

import reprise

fill_value, *samples = map(float, sys.argv[1:])
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
pressure, mean = runtime.create_field("pressure", tiles), runtime.create_mean("mean", tiles)
for sample in samples:
    pressure[:] = sample
    runtime.add_to_mean(mean, pressure, tiles, 1)
stored_mean = reprise.StoredField(mean, attributes={"_FillValue": fill_value})
runtime.append_fields("history.zarr", {"pressure": stored_mean}, time=len(samples))
