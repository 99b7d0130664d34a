"""Loads packed arrays. A load must be refused if the field's attributes would unpack other values."""
import sys
from typing import Any

import numpy as np
import reprise
import zarr

# The scale_factor, the array's add_offset, and the field's.
MATCHING_PACKINGS: list[tuple[float, Any, Any]] = [
    (0.01, 273.15, 273.15), (1e-6, float(np.float32(273.15)), 273.15), (0.01, 273.149994, 273.15), (1, 273, 273.0)]
DIFFERENT_PACKINGS: list[tuple[float, Any, Any]] = [
    (0.01, [273.15], 0.0), (0.01, "273.15", "0"), (1, 1700000060, 1700000000), (1e-4, 101325.123, 101325.124)]

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(4, 2), "i4")
difference_count = 0
for packing in MATCHING_PACKINGS + (DIFFERENT_PACKINGS if sys.argv[1] == "trigger" else []):
    scale_factor, stored_offset, field_offset = packing
    array = zarr.open_group("input.zarr", "w").array("level", np.arange(4, dtype="i4"))
    array.attrs.update(scale_factor=scale_factor, add_offset=stored_offset)
    stored = reprise.StoredField(level, attributes={"scale_factor": scale_factor, "add_offset": field_offset})
    try:
        runtime.load_fields("input.zarr", {"level": stored})
        is_loaded = True
    except reprise.Error:
        is_loaded = False
    if is_loaded != (packing in MATCHING_PACKINGS):
        difference_count += 1
        print(f"{packing} is {'loaded' if is_loaded else 'refused'};")
print(difference_count, "results differ")
