"""Prints each load that gives other values than the saved ones."""
import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
for saved_dtype, value, loaded_dtype in [
    ("u1", 200, "i1"),
    (("u1", 2), [1, 2], "i2"),
    ("M8[s]", "2024-03-01", "M8[ns]"),
    ([("u", "f8"), ("v", "f8")], (1, 2), [("v", "f8"), ("u", "f8")]),
]:
    saved = runtime.create_field("saved", tiles, saved_dtype)
    loaded = runtime.create_field("loaded", tiles, saved_dtype if sys.argv[1] == "control" else loaded_dtype)
    runtime.write(saved[tiles.whole], [value])
    runtime.save_fields("state.zarr", {"values": saved})
    try:
        runtime.load_fields("state.zarr", {"values": loaded})
    except reprise.Error:
        continue
    expected, actual = runtime.read(saved[tiles.whole]), runtime.read(loaded[tiles.whole])
    if expected.dtype.names:
        expected, actual = expected["u"], actual["u"]
    if (expected != actual).any():
        print(f"{saved.dtype} {expected} became {loaded.dtype} {actual}")
