"""Two libraries each create a field `tracer`, and a third has `tracer_2`. Each field holds its index from 1."""

import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)


def fill_tile(tile: reprise.Write, value: float) -> None:
    tile[:] = value


fields = [runtime.create_field(name, tiles) for name in sys.argv[1:]]
for index, field in enumerate(fields):
    runtime.launch_index(fill_tile, 2, field[tiles], float(index + 1))
runtime.wait(runtime.request_checkpoint("filled"))
