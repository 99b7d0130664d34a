"""Assigns a NetCDF variable with a land cell to a field."""
import sys

import netCDF4
import numpy as np
import reprise

with netCDF4.Dataset("bathymetry.nc", "w") as dataset:
    dataset.createDimension("cell", 4)
    dataset.createVariable("depth", "f8", ("cell",), fill_value=-9999.0)[:] = np.ma.masked_array(
        [1, 2, 3, 4], [0, 1, 0, 0]
    )

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
depth = runtime.create_field("depth", tiles)
with netCDF4.Dataset("bathymetry.nc") as dataset:
    try:
        runtime.write(depth[tiles.whole], dataset["depth"] if sys.argv[1] == "variable" else dataset["depth"][:])
        print(runtime.read(depth[tiles.whole]).tolist())
    except (TypeError, ValueError):
        print("refused")
