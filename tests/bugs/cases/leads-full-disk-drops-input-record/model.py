"""Waits for the file `read` in the direct directory, prints the content of inflow.txt, waits for `finish`, and prints
the result."""

import os
import time
from pathlib import Path

import reprise


def wait_for_gate(tile: reprise.Read, gate_index: int) -> int:
    while not Path(os.environ["REPRISE_DIRECT_PATHS"], ("read", "finish")[gate_index]).exists():
        time.sleep(0.02)
    return 0


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
runtime.wait(runtime.request_checkpoint())
print("ready", flush=True)
runtime.wait(runtime.launch(wait_for_gate, level[tiles[1]], 0))
inflows = [int(Path(f"inflow/station-{index:03}.txt").read_text()) for index in range(100)]
print("inflow", sum(inflows), flush=True)
runtime.wait(runtime.launch(wait_for_gate, level[tiles[1]], 1))
print("result", sum(inflows))
