"""Loads packed values into a field whose attributes describe another packing than that of the store."""
import sys

import numpy as np
import reprise
import zarr

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
temperature = runtime.create_field("temperature", tiles, np.int16)
packing = {"scale_factor": 0.5, "add_offset": 273.0}
array = zarr.open_group("input.zarr", "w").array("temperature", np.full(4, 560, np.int16))  # 280 K.
array.attrs.update({"scale_factor": 0.5, "add_offset": 0.0} if sys.argv[1] == "control" else {"scale_factor": 0.5})
try:
    runtime.load_fields("input.zarr", {"temperature": reprise.StoredField(temperature, attributes=packing)})
    print("temperature", runtime.read(temperature[tiles.whole])[0] * packing["scale_factor"] + packing["add_offset"])
except reprise.Error:
    print("refused")
