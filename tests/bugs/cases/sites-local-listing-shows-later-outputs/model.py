"""Writes one output in each step, and counts the outputs after every third step."""

import os
import time

import reprise


def advance_tile(tile: reprise.ReadWrite, duration_seconds: float) -> float:
    tile[:] += 1
    time.sleep(duration_seconds)
    return float(tile.sum())


def write_step(path: reprise.OutputFile, step: int) -> None:
    with open(path, "w") as file:
        file.write(f"{step}\n")


runtime = reprise.Runtime()
tiles = runtime.create_partition(6, 3)
field = runtime.create_field("height", tiles)
output_counts = []
for step in range(1, 10):
    runtime.launch_at(write_step, tiles.get_placement(step % 3), f"out/step-{step}.txt", step)
    if step % 3 == 0:
        output_counts.append(len(os.listdir("out")))
runtime.wait(runtime.request_checkpoint())
print("saved", flush=True)
for _ in range(30):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 3, field[tiles], 0.05)))
print("output counts", *output_counts)
