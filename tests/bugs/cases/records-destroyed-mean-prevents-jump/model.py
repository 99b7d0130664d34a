"""Creates and destroys a temporary in each iteration: a mean, or with the argument `field` a plain field."""

import sys

import reprise


def advance_tile(tile: reprise.ReadWrite) -> None:
    tile += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
level = runtime.create_field("level", tiles)
day, iteration_count = 1, 0
while day <= int(sys.argv[2]):
    (day,) = runtime.register_loop_state(day)
    iteration_count += 1
    temporary = (
        runtime.create_field("copy", tiles) if sys.argv[1] == "field" else runtime.create_mean("daily mean", tiles)
    )
    runtime.launch_index(advance_tile, 2, level[tiles])
    runtime.destroy(temporary)
    if day == 200:
        runtime.request_checkpoint()
    day += 1
print(f"iteration_count {iteration_count}", file=sys.stderr)
