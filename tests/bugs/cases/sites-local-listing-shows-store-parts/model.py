"""Saves four snapshots, and lists them."""

import os

import reprise

os.makedirs("snapshots", exist_ok=True)
runtime = reprise.Runtime()
field = runtime.create_field("height", runtime.create_partition(6, 3))
for step in range(4):
    runtime.save_fields(f"snapshots/{step}.zarr", {"height": field})
print(*sorted(os.listdir("snapshots")))
