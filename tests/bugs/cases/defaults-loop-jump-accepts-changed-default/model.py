"""Usage: model.py trigger|control INFLOW STEP_COUNT"""

import sys

import reprise


def add_inflow(level: reprise.ReadWrite, *, inflow: int = int(sys.argv[2])) -> None:
    level += inflow


def advance_level(level: reprise.ReadWrite) -> None:
    level += 100


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
step = 0
while step < int(sys.argv[3]):
    if sys.argv[1] == "trigger":
        step, level = runtime.register_loop_state(step, level)
    if step % 20 == 10:
        runtime.launch_index(add_inflow, 2, level[tiles])
    runtime.launch_index(advance_level, 2, level[tiles])
    step += 1
runtime.request_checkpoint()
print(runtime.read(level[tiles.whole]))
