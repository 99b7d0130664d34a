"""Reads the boundary tile from state.zarr in a task, saves that store after 5 steps, and continues for 3 s."""
import time

import reprise
import zarr
from reprise import ReadWrite, Write


def read_boundary(tile: Write) -> None:
    tile[:] = zarr.open("state.zarr", "r")["level"][2:]


def advance_tile(tile: ReadWrite) -> float:
    time.sleep(0.1)
    tile += 1
    return tile.sum()


def run_steps(step_count: int) -> None:
    for _ in range(step_count):
        volume = runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 2, level[tiles])))
    print("volume", volume)


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch(read_boundary, level[tiles[1]])
run_steps(5)
runtime.save_fields("state.zarr", {"level": level})
run_steps(30)
