"""Saves a field of each dtype, and loads it into one of another. A load must be refused if they are incompatible."""
import sys
from typing import Any

import numpy as np
import reprise
import zarr

VELOCITY = [("u", "f8"), ("v", "f8")]
COMPATIBLE_DTYPES: list[tuple[Any, Any]] = [
    ("u1", "u1"), ("M8[s]", "M8[s]"), ("M8[s]", ("u1", 8)), (("u1", 8), "S8"), ("S8", "V8"), (VELOCITY, VELOCITY),
    (VELOCITY, [("east", "f8"), ("north", "f8")]), (VELOCITY, [("velocity", "f8", 2)])]
INCOMPATIBLE_DTYPES: list[tuple[Any, Any]] = [
    ("u1", "i1"), ("u1", "?"), (("u1", 2), "f2"), ("M8[s]", "M8[ns]"), ("m8[s]", "c8"), ("S8", "U2"),
    (VELOCITY, VELOCITY[::-1]), (VELOCITY, [("u", "f8"), ("v", "i8")])]

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
difference_count = 0


def check_load(description: str, dtype: Any, expected_bytes: bytes | None) -> int:
    """Returns 1 unless the field gets `expected_bytes`, or that is None and the load is refused."""
    field = runtime.create_field("loaded", tiles, dtype)
    try:
        runtime.load_fields("state.zarr", {"state": field})
        loaded_bytes = runtime.read(field[tiles.whole]).tobytes()
    except reprise.Error:
        loaded_bytes = None
    if loaded_bytes != expected_bytes:
        print(f"{description} is {'refused' if loaded_bytes is None else 'loaded'} as {dtype};")
    return int(loaded_bytes != expected_bytes)


for dtypes in COMPATIBLE_DTYPES + (INCOMPATIBLE_DTYPES if sys.argv[1] == "trigger" else []):
    saved = runtime.create_field("saved", tiles, dtypes[0])
    content = bytes(range(200, 204)) * saved.dtype.itemsize
    runtime.write(saved[tiles.whole], np.frombuffer(content, saved.dtype))
    runtime.save_fields("state.zarr", {"state": saved})
    difference_count += check_load(str(dtypes[0]), dtypes[1], content if dtypes in COMPATIBLE_DTYPES else None)
if sys.argv[1] == "trigger":
    zarr.open_group("state.zarr", "w").array("state", np.full(4, 255, "u1")).attrs["_Unsigned"] = "false"
    difference_count += check_load("a signed u1", "u1", None) + check_load("a signed u1", "i1", b"\xff" * 4)
print(difference_count, "results differ")
