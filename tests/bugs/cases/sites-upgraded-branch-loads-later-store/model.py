"""Saves a store before and after a named checkpoint. With --load, it loads the first version instead."""

import sys

import reprise

runtime = reprise.Runtime()
field = runtime.create_field("height", runtime.create_partition(6, 3))
runtime.save_fields("state.zarr", {"height": field}, {"step": 1})
runtime.wait(runtime.request_checkpoint("spin-up"))
if "--load" in sys.argv:
    print("loaded step", runtime.load_fields("state.zarr", {"height": field})["step"])
else:
    runtime.save_fields("state.zarr", {"height": field}, {"step": 2})
