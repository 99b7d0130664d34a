"""Reads data/*.zarr and appends to a history. Arguments: its path, and the step count."""

import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
wind = runtime.create_field("wind", tiles)
runtime.load_forcing("data/*.zarr", {"u10": wind}, tiles, 0)
for step in range(1, int(sys.argv[2]) + 1):
    runtime.append_fields(sys.argv[1], {"applied_wind": wind}, step)
    runtime.load_forcing("data/*.zarr", {"u10": wind}, tiles, step)
runtime.request_checkpoint()
print(wind[0])
