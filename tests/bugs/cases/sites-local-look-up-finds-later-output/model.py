"""Writes the result of each ensemble member, and prints the members that had none before."""

import os
import time

import reprise


def advance_tile(tile: reprise.ReadWrite) -> float:
    tile[:] += 1
    time.sleep(0.05)
    return float(tile.sum())


def write_result(path: reprise.OutputFile, member: int) -> None:
    with open(path, "w") as file:
        file.write(f"{member}\n")


runtime = reprise.Runtime()
tiles = runtime.create_partition(6, 3)
field = runtime.create_field("height", tiles)
runtime.wait(runtime.request_checkpoint())
new_members = []
for member in range(6):
    if not os.path.exists(f"member-{member}.txt"):
        new_members.append(member)
    runtime.launch_at(write_result, tiles.get_placement(member % 3), f"member-{member}.txt", member)
for step in range(30):
    runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_tile, 3, field[tiles])))
    print("step", step, flush=True)
print("new members", *new_members)
