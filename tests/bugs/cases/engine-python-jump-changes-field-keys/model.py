"""Keeps a budget for each tracer.

Usage: model.py trigger|control
"""
import sys
import time

import reprise

STEP_COUNT = 100
CHECKPOINT_STEP = 20


def add_source(tracer: reprise.ReadWrite) -> float:
    time.sleep(0.02)
    tracer += 1
    return float(tracer[0])


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
tracers = {name: runtime.create_field(name, tiles) for name in ("salt", "heat")}
keys = {name: tracer if sys.argv[1] == "trigger" else name for name, tracer in tracers.items()}
step = 0
budgets: dict[object, float] = {}
while step < STEP_COUNT:
    step, budgets = runtime.register_loop_state(step, budgets)
    for name, tracer in tracers.items():
        amount = runtime.wait(runtime.launch(add_source, tracer[tiles[0]]))
        budgets[keys[name]] = budgets.get(keys[name], 0.0) + amount
    if step == CHECKPOINT_STEP:
        runtime.request_checkpoint("spin-up")
    step += 1
print({name: budgets[key] for name, key in keys.items()})
