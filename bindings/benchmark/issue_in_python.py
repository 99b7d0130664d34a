"""Prints the time for each task of a three-point stencil in Python, and that of calling the task directly."""

import argparse
import time
from collections.abc import Callable

import numpy as np
import reprise
from reprise import Read, Write


def relax(left: Read, tile: Read, right: Read, output: Write, weight: float) -> None:
    output[:] = 0.25 * left[0] + 0.5 * tile + 0.125 * right[0] + weight


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tiles", type=int, default=64)
    parser.add_argument("--cells", type=int, default=8, help="elements of a tile")
    parser.add_argument("--steps", type=int, default=2000, help="an even number")
    arguments = parser.parse_args()
    tile_count, cell_count = arguments.tiles, arguments.cells
    runtime = reprise.Runtime()
    tiles = runtime.create_partition(tile_count * cell_count, tile_count)
    edges = [runtime.create_range(tile * cell_count, tile * cell_count + 1) for tile in range(tile_count)]
    lefts, rights = edges[-1:] + edges[:-1], edges[1:] + edges[:1]
    left_list, right_list = runtime.create_subset_list(lefts), runtime.create_subset_list(rights)
    arrays = np.zeros((2, tile_count, cell_count))
    fields = [runtime.create_field(str(index), tiles) for index in range(4)]

    def call_directly(level: int) -> None:
        source, target = arrays[level], arrays[1 - level]
        for tile in range(tile_count):
            relax(source[tile - 1], source[tile], source[(tile + 1) % tile_count], target[tile], 1.0)

    def launch_singly(level: int) -> None:
        source, target = fields[level], fields[1 - level]
        for left, tile, right in zip(lefts, tiles, rights):
            runtime.launch(relax, source[left], source[tile], source[right], target[tile], 1.0)

    def launch_by_index(level: int) -> None:
        source, target = fields[2 + level], fields[3 - level]
        runtime.launch_index(relax, tile_count, source[left_list], source[tiles], source[right_list], target[tiles], 1.)

    def print_time(run_step: Callable[[int], None]) -> None:
        start_time = time.perf_counter()
        for step in range(arguments.steps):
            run_step(step % 2)
        runtime.compute_checksum()
        microseconds = (time.perf_counter() - start_time) / (arguments.steps * tile_count) * 1e6
        print(f"{run_step.__name__}: {microseconds:.2f} us")

    for run_step in (call_directly, launch_singly, launch_by_index):
        print_time(run_step)
    for field in fields[::2]:
        assert (runtime.read(field[tiles.whole]) == arrays[0].ravel()).all()


if __name__ == "__main__":
    main()
