"""Writes the level of two members for two years, through a link for each member, and continues for 4 s."""
import time
from pathlib import Path

import reprise
from reprise import OutputFile, Read, ReadWrite


def write_level(tile: Read, path: OutputFile) -> None:
    Path(path).write_text(str(tile))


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
for year in (2023, 2024):
    for member in range(2):
        Path(f"{year}/{member}").mkdir(parents=True)
        Path(f"member_{member}").unlink(missing_ok=True)
        Path(f"member_{member}").symlink_to(f"{year}/{member}")
    run_steps(1)
    runtime.launch_index(write_level, 2, level[tiles], "member_{}/level.txt")
runtime.request_checkpoint()
run_steps(40)
