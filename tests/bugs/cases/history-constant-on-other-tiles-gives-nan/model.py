"""Appends a record of a masked grid with a constant, or starts from that history. Arguments: action, tile count."""

import sys

import numpy as np
import reprise

is_appending, tile_count = sys.argv[1] == "append", int(sys.argv[2])
water = np.ones((12, 12), bool)
water[8:, 8:] = False
runtime = reprise.Runtime()
grid = runtime.create_masked_grid([reprise.GridAxis(12, tile_count, 1)] * 2, water)
heat, depth = runtime.create_field("heat", grid), runtime.create_field("depth", grid)
if is_appending:
    heat[:8] = heat[8:, :8] = 2
    depth[:8] = depth[8:, :8] = 10
    runtime.append_fields("history.zarr", {"heat": heat}, 1, constants={"depth": depth})
else:
    runtime.load_fields("history.zarr", {"heat": heat}, record=0)
    runtime.load_fields("history.zarr", {"depth": depth})
    print("heat", runtime.read(heat[grid.whole]).sum(), "depth", runtime.read(depth[grid.whole]).sum())
    runtime.append_fields("history.zarr", {"heat": heat}, 2, constants={"depth": depth})
