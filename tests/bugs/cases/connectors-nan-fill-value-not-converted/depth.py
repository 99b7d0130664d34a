"""Loads an xarray store with a missing value into a field whose _FillValue is -999."""
import sys

import numpy as np
import reprise
import xarray

runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
depth = runtime.create_field("depth", tiles)
encoding = {"depth": {"_FillValue": 1e20}} if sys.argv[1] == "control" else {}
xarray.Dataset({"depth": ("x", [5.0, np.nan])}).to_zarr("input.zarr", mode="w", encoding=encoding)
runtime.load_fields("input.zarr", {"depth": reprise.StoredField(depth, attributes={"_FillValue": -999.0})})
print(runtime.read(depth[tiles.whole]).tolist())
