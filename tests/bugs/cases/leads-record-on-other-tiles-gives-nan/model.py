"""Appends two records of a masked grid to several histories, or loads the second. Arguments: action, tile count."""

import sys

import numpy as np
import reprise

# The types of the appended and of the loaded field, and the attributes of the first.
VARIANTS = [("f8", "f8", {}), ("f8", "f4", {"_FillValue": -999.0}), ("i4", "i4", {}),
            ("i2", "f8", {"_FillValue": -999, "scale_factor": 1.0, "add_offset": 1.0})]

is_appending, tile_count = sys.argv[1] == "append", int(sys.argv[2])
water = np.ones((12, 12), bool)
water[8:, 8:] = False
runtime = reprise.Runtime()
grid = runtime.create_masked_grid([reprise.GridAxis(12, tile_count, 1)] * 2, water)
for index, (appended_type, loaded_type, attributes) in enumerate(VARIANTS):
    heat = runtime.create_field("heat", grid, dtype=appended_type if is_appending else loaded_type)
    for time in (1, 2) if is_appending else ():
        heat[:8] = heat[8:, :8] = time - int(attributes.get("add_offset", 0))
        heat[0, 0] = np.nan if index == 0 else -999
        runtime.append_fields(f"history-{index}.zarr", {"heat": reprise.StoredField(heat, attributes=attributes)}, time,
                              is_single_precision=loaded_type == "f4")
    if not is_appending:
        runtime.load_fields(f"history-{index}.zarr", {"heat": heat}, record=1)
        values = heat[:] if tile_count == 2 else np.append(heat[:8], heat[8:, :8])
        print(f"{np.count_nonzero(~(values >= 0))} missing, sum {values[values >= 0].sum():g}")
