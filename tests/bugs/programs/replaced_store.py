"""Creates a state at rest with zarr, reads it after a checkpoint, saves it after 5 steps, and continues for 3 s."""
import shutil
import sys
import time

import reprise
import zarr
from reprise import ReadWrite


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
zarr.open_group("state.zarr", "w").zeros("level", shape=4, compressor=None)
run_steps(1)
runtime.wait(runtime.request_checkpoint())
run_steps(1)
runtime.write(level[tiles.whole], zarr.open("state.zarr", "r")["level"][:])
run_steps(5)
if "remove" in sys.argv:
    shutil.rmtree("state.zarr")
runtime.save_fields("state.zarr", {"level": level})
run_steps(30)
