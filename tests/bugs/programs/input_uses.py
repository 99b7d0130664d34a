"""Usage: input_uses.py SCOPE EXPRESSION. Prints the value of EXPRESSION in steps 1 to 3, and their list at the end.

SCOPE is `main` or `task`. The task of step 4 waits until the file REPRISE_DIRECT_PATHS exists. All tasks use tile 2.
If the file request-checkpoint exists, a checkpoint follows step 1.
"""

import os
import sys
import time
from pathlib import Path

import reprise

SCOPE, EXPRESSION = sys.argv[1:]


def evaluate_expression(step: int) -> int:
    return int(eval(EXPRESSION, {"os": os, "Path": Path, "step": step}))


def advance_tile(tile: reprise.ReadWrite, step: int) -> int:
    while step == 4 and not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    return evaluate_expression(step) if SCOPE == "task" and step < 4 else 0


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
values = []
for step in range(1, 4):
    value = int(runtime.wait(runtime.launch(advance_tile, level[tiles[2]], step)))
    values.append(evaluate_expression(step) if SCOPE == "main" else value)
    print("step", step, values[-1], flush=True)
    if step == 1 and os.path.exists("request-checkpoint"):
        runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(advance_tile, level[tiles[2]], 4))
print("values", *values)
