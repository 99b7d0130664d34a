"""Loads each array into a field whose _FillValue is 7, and compares it with what xarray reads."""
import sys
from typing import Any

import numpy as np
import reprise
import xarray
import zarr

# The values, the fill_value and the attributes.
ARRAYS: list[tuple[Any, Any, dict[str, Any]]] = [
    (np.array([1.5, -9999]), -9999, {}),
    (np.array(-9999.0), -9999, {}),
    (np.array([0x7FFFFFFF, 0xFFC00000, 0x7F800000, 0xFF800000, 0x7F7FFFFF], "u4").view("f4"), np.nan, {}),
    (np.array([0x7FF80000000007A2, 0x7FF0000000000000, 0xFF], ">u8").view(">f8"), np.nan, {}),
    (np.array([0x7FFF, 0x7C00, 0x7BFF], "u2").view("f2"), np.nan, {}),
    (np.array([complex(np.nan, 0), complex(1, np.nan), complex(np.inf, 2)], "c8"), np.nan, {}),
    (np.array([0.0, -0.0, 1.0]), None, {"missing_value": 0.0}),
    (np.array([-1, -2, 3], "i1"), None, {"_Unsigned": "true", "missing_value": 255}),
]

runtime = reprise.Runtime()
difference_count = 0
for index, (values, fill_value, attributes) in enumerate(ARRAYS[:1] if sys.argv[1] == "control" else ARRAYS):
    path = f"input-{index}.zarr"
    array = zarr.open_group(path, "w").array("level", values, fill_value=fill_value)
    array.attrs.update(attributes, _ARRAY_DIMENSIONS=["cell"] * values.ndim)
    decoded = xarray.open_zarr(path, chunks=None, consolidated=False)["level"].values.ravel()
    tiles = runtime.create_partition(values.size, 1)
    level = runtime.create_field("level", tiles, "u1" if "_Unsigned" in attributes else values.dtype)
    runtime.load_fields(path, {"level": reprise.StoredField(level, attributes={"_FillValue": 7})})
    loaded = runtime.read(level[tiles.whole])
    if not np.array_equal(loaded, np.where(np.isnan(decoded), 7, decoded)):
        difference_count += 1
        print(f"{decoded} is loaded as {loaded};")
print(difference_count, "results differ")
