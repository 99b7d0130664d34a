"""The library of embedding_model.f90."""

import os
import signal

import reprise

runtime = reprise.Runtime()
height = runtime.find_field("height")
stripes = runtime.create_partition(sum(runtime.get_tile_sizes(height)), 5)


def sum_squares(values: reprise.Read, point: reprise.PointIndex, step: int) -> float:
    marker = os.environ.get("CRASH_MARKER")
    if marker and (step, point) == (15, 4) and not os.path.exists(marker):
        open(marker, "w").close()
        os.kill(os.getpid(), signal.SIGKILL)
    return (values ** 2).sum()


def report(step):
    sums = runtime.launch_index(sum_squares, len(stripes), height[stripes], step)
    print("energy", runtime.wait(runtime.reduce("sum", sums)))
