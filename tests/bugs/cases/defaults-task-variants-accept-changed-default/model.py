"""Usage: model.py trigger|control INFLOW STEP_COUNT"""

import functools
import sys
from collections.abc import Callable

import reprise


def bind_inflow(function: Callable[..., None], inflow: int) -> Callable[..., None]:
    @functools.wraps(function)
    def call_function(level: reprise.ReadWrite) -> None:
        function(level, inflow=inflow)

    return call_function


def add_inflow(level: reprise.ReadWrite, *, inflow: int) -> None:
    level += inflow


add_river = bind_inflow(add_inflow, int(sys.argv[2]))
add_rain = bind_inflow(add_inflow, 100)
runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
for step in range(int(sys.argv[3])):
    runtime.launch_index(add_river, 2, level[tiles])
    if sys.argv[1] == "trigger":
        runtime.launch_index(add_rain, 2, level[tiles])
runtime.request_checkpoint()
print(runtime.read(level[tiles.whole]))
