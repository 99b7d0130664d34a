"""Gives an output a second name, computes for 3 s, and then write-protects it."""
import os
import time

import reprise
from reprise import OutputFile


def write_table(path: OutputFile) -> None:
    with open(path, "w") as file:
        file.write("header\n")


def advance_step() -> int:
    time.sleep(0.2)
    return 0


runtime = reprise.Runtime()
runtime.launch(write_table, "table.txt")
os.link("table.txt", "latest.txt")
for step in range(15):
    runtime.wait(runtime.launch(advance_step))
os.chmod("latest.txt", 0o400)
