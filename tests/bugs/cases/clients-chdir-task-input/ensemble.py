"""An ensemble with one directory for each member. A task reads the member's wind.txt."""
import os
import sys

import reprise
from reprise import Read, Write


def load_wind(wind: Write, path: str):
    with open(path) as file:
        wind[:] = float(file.read())


def sum_tile(wind: Read) -> float:
    return wind.sum()


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 4)
base_directory = os.getcwd()
totals = []
for member in range(3):
    os.chdir(f"{base_directory}/member{member}")
    wind = runtime.create_field(f"wind{member}", tiles)
    runtime.launch_index(
        load_wind, 4, wind[tiles], "wind.txt" if sys.argv[1] == "relative" else os.path.abspath("wind.txt")
    )
    totals.append(runtime.reduce("sum", runtime.launch_index(sum_tile, 4, wind[tiles])))
print([runtime.wait(total) for total in totals])
