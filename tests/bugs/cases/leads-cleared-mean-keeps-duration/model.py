"""Argument: the number of samples that a spin-up discards."""

import sys

import reprise

runtime = reprise.Runtime()
grid = runtime.create_grid([reprise.GridAxis(2, 1), reprise.GridAxis(4, 2)])
level = runtime.create_field("level", grid)
mean = runtime.create_mean("mean", grid)
level[:] = -999
for _ in range(int(sys.argv[1])):
    runtime.add_to_mean(mean, level, grid, 10)
mean[:] = 0
level[:] = 5
for _ in range(2):
    runtime.add_to_mean(mean, level, grid, 10)
mean[:, 0] = 0
runtime.append_fields("history.zarr", {"mean": reprise.StoredField(mean, attributes={"_FillValue": -999.0})}, 50)
