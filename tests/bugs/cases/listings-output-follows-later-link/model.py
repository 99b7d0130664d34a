"""Moves an output of rank 1 away, links its path to `input.txt`, and continues for 2 s."""

import os
import time

import reprise


def write_result(path: reprise.OutputFile, tile: reprise.Read) -> None:
    with open(path, "w") as file:
        file.write("result\n")


def run_step() -> int:
    time.sleep(0.1)
    return 0


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
runtime.launch(run_step)
runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(run_step))
runtime.launch_index(write_result, 2, "result_{}.txt", level[tiles])
os.rename("result_1.txt", "archived.txt")
os.symlink("input.txt", "result_1.txt")
for _ in range(20):
    runtime.wait(runtime.launch(run_step))
