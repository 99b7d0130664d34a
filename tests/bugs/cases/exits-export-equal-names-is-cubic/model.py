"""Usage: model.py FIELD_COUNT NAME_FORMAT   Keeps the state of every step in a field, as an adjoint model does."""

import sys

import reprise

runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 1)


def fill_tile(tile: reprise.Write, value: float) -> None:
    tile[:] = value


fields = [runtime.create_field(sys.argv[2].format(index), tiles) for index in range(int(sys.argv[1]))]
for index, field in enumerate(fields):
    runtime.launch_index(fill_tile, 1, field[tiles], float(index + 1))
runtime.wait(runtime.request_checkpoint("filled"))
