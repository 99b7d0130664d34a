"""See records.cpp."""

import json
import sys

import reprise

step_count, record_interval, tile_count = map(int, sys.argv[1:])
runtime = reprise.Runtime()
forcing = runtime.describe_forcing("forcing.nc", "wind")
y, x = forcing.axes
grid = runtime.create_grid([reprise.GridAxis(y.length, tile_count), reprise.GridAxis(x.length)])
wind = runtime.create_field("wind", grid)
mean = runtime.create_mean("mean", grid)
fields = {"wind": reprise.StoredField(wind, [y.name, x.name]), "mean": reprise.StoredField(mean, [y.name, x.name])}
for step in range(step_count):
    runtime.load_forcing("forcing.nc", {"wind": wind}, grid, forcing.first_time + step)
    runtime.add_to_mean(mean, wind, grid, 1)
    if (step + 1) % record_interval == 0:
        runtime.append_fields("history.zarr", fields, step + 1)
runtime.request_checkpoint()
print(json.dumps({"checksum": f"{runtime.compute_checksum():016x}"}))
