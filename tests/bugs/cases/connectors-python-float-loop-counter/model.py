"""Integrates until the model time is 216. That is the loop's counter. The control passes a step number first."""
import sys
import time

import reprise

STEP_DURATION = 1.125


def advance_tile(level: reprise.ReadWrite, duration: float) -> None:
    level += duration
    time.sleep(0.02)


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
step, model_time = 0, 0.0
while model_time < 216:
    if sys.argv[1] == "control":
        step, model_time = runtime.register_loop_state(step, model_time)
    else:
        model_time, step = runtime.register_loop_state(model_time, step)
    runtime.launch_index(advance_tile, 2, level[tiles], STEP_DURATION)
    model_time += STEP_DURATION
    step += 1
    if step == 63:
        runtime.wait(runtime.request_checkpoint())
print(f"{step} steps, level {runtime.read(level[tiles.whole])[0]}")
