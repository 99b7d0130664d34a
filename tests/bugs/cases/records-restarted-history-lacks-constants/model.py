"""Writes a history with a constant depth for each of two forecast cycles. The argument formats the path of the
appends."""
import os
import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level, depth = runtime.create_field("level", tiles), runtime.create_field("depth", tiles)
depth[:] = 20
for cycle in (1, 2):
    path = sys.argv[1].format(cycle)
    for hour in range(3):
        runtime.append_fields(path, {"level": level}, 3600 * (6 * cycle + hour), constants={"depth": depth})
    os.rename(path, f"cycle-{cycle}.zarr")
