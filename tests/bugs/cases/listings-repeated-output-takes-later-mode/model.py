"""Moves an output away, creates a file with mode 600 at its path, and continues for 2 s."""

import os
import time

import reprise


def write_result(path: reprise.OutputFile) -> None:
    with open(path, "w") as file:
        file.write("result\n")


def run_step() -> int:
    time.sleep(0.1)
    return 0


os.umask(0o022)
runtime = reprise.Runtime()
runtime.launch(write_result, "latest.txt")
os.rename("latest.txt", "archived.txt")
archived_mode = os.stat("archived.txt").st_mode & 0o777
os.close(os.open("latest.txt", os.O_CREAT | os.O_WRONLY, 0o600))
os.mkdir("replaced")
for _ in range(20):
    runtime.wait(runtime.launch(run_step))
print(f"mode {archived_mode:o}")
