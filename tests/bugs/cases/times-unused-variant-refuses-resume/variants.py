"""Damps a field at every twentieth step, and converts its unit after the loop, with variants of one task."""
import sys
import time

import reprise
from reprise import ReadWrite


def advance_tile(tile: ReadWrite) -> float:
    time.sleep(0.04)
    tile += 1
    return tile.sum()


def create_scaling_task(scale_factor: float):
    def scale_tile(tile: ReadWrite, *, factor: float = scale_factor):
        tile *= factor
    return scale_tile


convert_unit = create_scaling_task(100.0) if sys.argv[1] == "early" else None
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
step = 0
while step < 150:
    step, = runtime.register_loop_state(step)
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles])))
    if step % 20 == 19:
        runtime.launch_index(create_scaling_task(0.5), 2, level[tiles])
    step += 1
runtime.launch_index(convert_unit or create_scaling_task(100.0), 2, level[tiles])
print(runtime.read(level[tiles.whole]))
