"""Usage: model.py OUTPUT_DIRECTORY [CRASH_MARKER]. Uses every kind of parameter, and collects garbage at random."""

import gc
import os
import random
import signal
import sys
from collections import deque

import numpy as np
import reprise
from reprise import OutputFile, PointIndex, Read, ReadWrite, Sum, Write

TILE_COUNT = 6


def fill(tile: Write, point: PointIndex, options):
    tile[:] = np.sin(np.arange(tile.size).reshape(tile.shape) + point) * options["scales"]


def advance(tile: Read, halo: Read, output: Write, flux: Sum, timestep: float) -> float:
    output[:] = np.cos(tile * 3 + halo.sum() + timestep)
    flux += output[0, 0]
    return output.sum()


def label(cells: ReadWrite, name: str) -> list[np.int32]:
    cells["count"] = cells["count"] * 3 % 101 + len(name)
    return cells["count"][:len(name) % 3]


def write_values(path: OutputFile, values):
    np.savetxt(path, values)


def crash_once(tile: Read):
    if len(sys.argv) > 2 and not os.path.exists(sys.argv[2]):
        open(sys.argv[2], "w").close()
        os.kill(os.getpid(), signal.SIGKILL)


def main():
    runtime = reprise.Runtime()
    tiles = runtime.create_partition(600, TILE_COUNT)
    halos = runtime.create_subset_list([runtime.create_subset([(tile + 1) * 100 % 600]) for tile in range(TILE_COUNT)])
    current, following = (runtime.create_field(name, tiles, (float, 2)) for name in "ab")
    flux = runtime.create_field("flux", tiles)
    cells = runtime.create_field("cells", tiles, [("count", "i2"), ("is_wet", "?")])
    runtime.launch_index(fill, TILE_COUNT, current[tiles], {"scales": np.array([1, 2])})
    timesteps = deque([0.5, 0.25])
    step = 0
    while step < 40:
        step, current, following, timesteps = runtime.register_loop_state(step, current, following, timesteps)
        sums = runtime.launch_index(advance, TILE_COUNT, current[tiles], current[halos], following[tiles], flux[halos],
                                    timesteps.popleft())
        timesteps.append(runtime.reduce("sum", sums))
        current, following = following, current
        garbage = [runtime.launch(label, cells[tiles[step % TILE_COUNT]], name) for name in {"salt", "ocean", "age"}]
        runtime.launch_at(write_values, tiles.get_placement(5), f"{sys.argv[1]}/{step}.txt", runtime.gather(garbage))
        garbage.append(garbage)
        if random.random() < 0.3:
            gc.collect()
        if step % 10 == 5:
            runtime.wait(runtime.request_checkpoint())
            print(step, runtime.wait(timesteps[0]).hex())
        if step == 28:
            runtime.launch(crash_once, current[tiles[-1]])
        step += 1
    runtime.save_fields(f"{sys.argv[1]}/state.zarr", {"state": reprise.StoredField(current, ("y", "x"), (20, 30))})
    print(runtime.compute_checksum())


main()
