"""A library's time loop fills the list and the array of its caller.

Usage: model.py trigger|control
"""
import sys
import time

import numpy as np
import reprise
from numpy.typing import NDArray

STEP_COUNT = 150
CHECKPOINT_STEP = 20


def raise_level(level: reprise.ReadWrite) -> float:
    time.sleep(0.02)
    level += 1
    return float(level[0])


def run_steps(series: list[float], budget: NDArray[np.float64]) -> None:
    step = 0
    while step < STEP_COUNT:
        if sys.argv[1] == "trigger":
            step, series, budget = runtime.register_loop_state(step, series, budget)
        series.append(runtime.wait(runtime.launch(raise_level, level[tiles[0]])))
        budget += series[-1]
        if step == CHECKPOINT_STEP:
            runtime.request_checkpoint("spin-up")
        step += 1


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
gauge_series: list[float] = []
total_budget = np.zeros(2)
run_steps(gauge_series, total_budget)
print(len(gauge_series), "samples, budget", total_budget)
