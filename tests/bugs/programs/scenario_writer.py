"""Usage: model.py STEP_COUNT SCENARIO MODE. Writes a file and a store in every tenth step.

MODE "rotate" removes the previous ones, "scratch" removes an output after the runtime has ended, "overwrite" writes one
path from changing tiles, and "keep" does none of these. The environment variable SEED changes all values.
"""

import os
import shutil
import sys

import reprise

TILE_COUNT = 6


def advance_tile(tile: reprise.ReadWrite, seed: int) -> float:
    tile[:] = (tile * 31 + seed) % 1000003
    return float(tile[0])


def write_tile(tile: reprise.Read, file: reprise.OutputFile) -> None:
    with open(file, "w") as output:
        output.write(str(tile[0]))


step_count, scenario, mode = int(sys.argv[1]), sys.argv[2], sys.argv[3]
runtime = reprise.Runtime()
tiles = runtime.create_partition(100 * TILE_COUNT, TILE_COUNT)
state = runtime.create_field("state", tiles)
for step in range(1, step_count + 1):
    name = "spin-up" if step <= 20 else scenario
    seed = ord(name[0]) + step + int(os.environ.get("SEED", "0"))
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, TILE_COUNT, state[tiles], seed)))
    if step % 10 == 0:
        runtime.launch(write_tile, state[tiles[TILE_COUNT - 1]], f"{name}-{step}.txt")
        runtime.save_fields(f"{name}-{step}.zarr", {"state": state})
        if mode == "rotate" and step > 30:
            os.remove(f"{name}-{step - 10}.txt")
            shutil.rmtree(f"{name}-{step - 10}.zarr")
        if mode == "overwrite":
            runtime.launch(write_tile, state[tiles[(step // 10 + 3) % TILE_COUNT]], f"{name}-latest.txt")
    if step == 20:
        runtime.request_checkpoint("spin-up")
runtime.save_fields(f"{scenario}-final-{step_count}.zarr", {"state": state})
runtime.finish()
if mode == "scratch":
    os.remove(f"{scenario}-30.txt")
