"""Usage: model.py trigger|control STEP_COUNT. Prints the change of a field since the start."""

import sys

import reprise


def advance_level(level: reprise.ReadWrite) -> None:
    level += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
reference = runtime.create_field("reference", tiles)
runtime.save_fields("initial.zarr", {"level": level})
if sys.argv[1] == "control":
    runtime.load_fields("initial.zarr", {"level": reference})
for step in range(int(sys.argv[2])):
    runtime.launch_index(advance_level, 2, level[tiles])
runtime.request_checkpoint()
if sys.argv[1] == "trigger":
    runtime.load_fields("initial.zarr", {"level": reference})
print(runtime.read(level[tiles.whole]) - runtime.read(reference[tiles.whole]))
