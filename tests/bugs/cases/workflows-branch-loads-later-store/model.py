"""Names a checkpoint after its set-up, loads state.zarr, computes for 3 s, and saves that store."""
import time

import reprise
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
run_steps(1)
runtime.wait(runtime.request_checkpoint("set-up"))
runtime.load_fields("state.zarr", {"level": level})
run_steps(1)
runtime.wait(runtime.request_checkpoint("loaded"))
run_steps(30)
runtime.save_fields("state.zarr", {"level": level})
