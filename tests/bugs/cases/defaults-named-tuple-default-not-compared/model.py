"""Usage: model.py trigger|control INFLOW STEP_COUNT"""

import sys
from typing import NamedTuple

import reprise


class Parameters(NamedTuple):
    inflow: int


PARAMETERS = Parameters(int(sys.argv[2])) if sys.argv[1] == "trigger" else (int(sys.argv[2]),)


def add_inflow(level: reprise.ReadWrite, *, parameters: tuple[int] = PARAMETERS) -> None:
    level += parameters[0]


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
for step in range(int(sys.argv[3])):
    runtime.launch_index(add_inflow, 2, level[tiles])
runtime.request_checkpoint()
print(runtime.read(level[tiles.whole]))
