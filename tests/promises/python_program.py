"""A Python model with ghost cells, uneven tasks, loop state, standard output, output files and stores."""

import time
from pathlib import Path

import numpy as np
import reprise
from reprise import OutputFile, PointIndex, Read, Write

TILE_COUNT = 16
STEP_COUNT = 400


def advance_tile(padded: Read, output: Write, point: PointIndex, total: float) -> float:
    """The map is chaotic, so an error in one bit persists."""
    neighbours = padded[:-2, 1:-1] + 2 * padded[2:, 1:-1] + 3 * padded[1:-1, :-2] + 4 * padded[2:, 2:]
    output[:] = np.sin(neighbours + point + total)
    time.sleep(0.002 if point < TILE_COUNT // 4 else 0)
    return float(output.sum())


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_bytes(tile.tobytes())


def main() -> None:
    runtime = reprise.Runtime()
    grid = runtime.create_grid([reprise.GridAxis(30, 4, 1, True), reprise.GridAxis(21, 4, 1, False)])
    current, following = runtime.create_field("a", grid), runtime.create_field("b", grid)
    sums = runtime.launch_index(advance_tile, TILE_COUNT, following[grid.padded_tiles], current[grid.interiors], 0.0)
    step, total = 0, runtime.reduce("sum", sums)
    while step < STEP_COUNT:
        step, current, following, total = runtime.register_loop_state(step, current, following, total)
        total = runtime.reduce("sum", runtime.launch_index(advance_tile, TILE_COUNT, current[grid.padded_tiles],
                                                           following[grid.interiors], total))
        current, following = following, current
        step += 1
        if step % 5 == 0:
            print(step, runtime.wait(total))
        if step % 40 == 0:
            runtime.launch(write_tile, current[grid[step // 40]], f"outputs/tile-{step}")
            runtime.save_fields("outputs/state.zarr", {"state": current}, {"step": step})


if __name__ == "__main__":
    main()
