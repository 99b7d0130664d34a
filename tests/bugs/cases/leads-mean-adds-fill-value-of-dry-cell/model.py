"""Usage: model.py FILL_VALUE. Cell 0 is dry in one of ten steps, cell 1 in all, and cell 2 in none. A wet cell has the
value 1."""

import sys

import reprise

FILL_VALUE = float(sys.argv[1])


def assign_height(height: reprise.Write, step: int):
    height[:] = [FILL_VALUE if step == 4 else 1, FILL_VALUE, 1]


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 1)
height = runtime.create_field("height", tiles)
mean = runtime.create_mean("mean height", tiles)
for step in range(10):
    runtime.launch(assign_height, height[tiles[0]], step)
    runtime.add_to_mean(mean, height, tiles, 600)
runtime.append_fields(
    "history.zarr", {"height": reprise.StoredField(mean, attributes={"_FillValue": FILL_VALUE})}, time=6000
)
