"""A task discards what its solver prints, and `main` prints each step."""
import contextlib
import io
import sys
import time

import reprise
from reprise import ReadWrite


def solve_tile(tile: ReadWrite, should_redirect: bool) -> float:
    with contextlib.redirect_stdout(io.StringIO()) if should_redirect else contextlib.nullcontext():
        time.sleep(0.02)
        tile += 1
    return tile.sum()


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 2)
level = runtime.create_field("level", tiles)
for step in range(20):
    sums = runtime.launch_index(solve_tile, 2, level[tiles], sys.argv[1] == "redirect")
    runtime.flush_launches()
    time.sleep(0.01)
    print("step", step)
    runtime.wait(runtime.reduce("sum", sums))
