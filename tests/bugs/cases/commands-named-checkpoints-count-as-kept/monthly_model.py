"""Usage: monthly_model.py NAMED_COUNT. Requests three checkpoints without a name, and then NAMED_COUNT named ones."""
import sys

import reprise
from reprise import ReadWrite


def advance_tile(tile: ReadWrite):
    tile[:] += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(20, 2)
level = runtime.create_field("level", tiles)
for name in [None] * 3 + [f"month-{index}" for index in range(int(sys.argv[1]))]:
    runtime.launch_index(advance_tile, 2, level[tiles])
    runtime.wait(runtime.request_checkpoint(name))
