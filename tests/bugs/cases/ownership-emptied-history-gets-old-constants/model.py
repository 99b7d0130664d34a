"""Runs two members with different depths, and archives each history. Usage: model.py SHOULD_KEEP_DIRECTORY"""

import os
import shutil
import sys

import reprise


def assign_value(tile: reprise.Write, value: float) -> None:
    tile[...] = value


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
depth = runtime.create_field("depth", tiles)
for member in (1, 2):
    runtime.launch_index(assign_value, len(tiles), depth[tiles], 10.0 * member)
    for day in (1, 2):
        runtime.launch_index(assign_value, len(tiles), level[tiles], float(day))
        runtime.append_fields("history.zarr", {"level": level}, time=10 * member + day, constants={"depth": depth})
    os.mkdir(f"member-{member}.zarr")
    for name in sorted(os.listdir("history.zarr")):
        shutil.move(f"history.zarr/{name}", f"member-{member}.zarr")
    if sys.argv[1] == "0":
        os.rmdir("history.zarr")
