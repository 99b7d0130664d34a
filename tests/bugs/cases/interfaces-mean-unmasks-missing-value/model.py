"""Appends a level of 2 with one cell of land, and its mean. The argument is the attribute that marks the land."""

import sys

import numpy as np
import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles, np.float32)
mean = runtime.create_mean("mean level", tiles)
level[:], level[0] = 2, 1e20
for step in range(6):
    runtime.add_to_mean(mean, level, tiles, 600)
attributes = {sys.argv[1]: 1e20}
fields = {"level": level, "mean_level": mean}
runtime.append_fields("history.zarr", {name: reprise.StoredField(field, attributes=attributes)
                                       for name, field in fields.items()}, 3600)
