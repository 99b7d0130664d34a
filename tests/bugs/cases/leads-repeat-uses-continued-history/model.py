"""Appends three records. Arguments: the first time, and whether it then reads or rewrites the metadata."""

import json
import sys
from pathlib import Path

import reprise
import zarr

runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(4, 2))
for time in range(int(sys.argv[1]), int(sys.argv[1]) + 3):
    runtime.append_fields("history.zarr", {"level": level}, time)
if sys.argv[2] != "none":
    metadata = json.loads(Path("history.zarr/.zmetadata").read_text())["metadata"]
    Path("summary.txt").write_text(f"{metadata['time/.zarray']['shape'][0]} records")
if sys.argv[2].startswith("rewrite"):
    zarr.open_group("history.zarr", mode="r+").attrs["state"] = "complete"
    zarr.consolidate_metadata("history.zarr")
if sys.argv[2].endswith("wait"):
    print(level[0])
