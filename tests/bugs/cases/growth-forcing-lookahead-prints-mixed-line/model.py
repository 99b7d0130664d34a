"""Usage: model.py OFFSET... In each step, loads the forcing at the step's time plus each OFFSET, and prints a sum."""

import sys

import reprise


def add_forcing(forcing: reprise.Read, state: reprise.ReadWrite) -> float:
    state[:] += forcing
    return float(state.sum())


runtime = reprise.Runtime()
tiles = runtime.create_partition(24, 6)
forcing, state = runtime.create_field("forcing", tiles), runtime.create_field("state", tiles)
for step in range(40):
    for offset in map(float, sys.argv[1:]):
        runtime.load_forcing("forcing/*.nc", {"u": forcing}, tiles, 0.25 * step + offset)
        sums = runtime.launch_index(add_forcing, len(tiles), forcing[tiles], state[tiles])
    print(step, runtime.wait(runtime.reduce("sum", sums)), flush=True)
