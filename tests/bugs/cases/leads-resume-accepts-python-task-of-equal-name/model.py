"""Arguments: add or double for the set-up, the same for the steps, the step count, and plain or jump."""

import sys
from collections.abc import Callable

import reprise


def select_task(name: str) -> Callable[..., None]:
    if name == "add":
        def advance_tile(tile: reprise.ReadWrite) -> None:
            tile += 3
    else:
        def advance_tile(tile: reprise.ReadWrite) -> None:
            tile *= 2
    return advance_tile


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
tracer = runtime.create_field("tracer", tiles)
runtime.launch_index(select_task(sys.argv[1]), 2, tracer[tiles])
task = select_task(sys.argv[2])
step = 0
while step < int(sys.argv[3]):
    if sys.argv[4] == "jump":
        step, = runtime.register_loop_state(step)
    runtime.launch_index(task, 2, tracer[tiles])
    step += 1
runtime.request_checkpoint()
print("tracer", tracer[0])
