"""Writes one output in each step, and copies the output directory to a new backup directory."""
import os
import subprocess
import time

import reprise
from reprise import OutputFile


def write_snapshot(path: OutputFile, step: int) -> None:
    time.sleep(0.2)
    with open(path, "w") as file:
        print(step, file=file)


runtime = reprise.Runtime()
for step in range(12):
    runtime.launch(write_snapshot, f"output/{step}.txt", step)
    subprocess.run(["cp", "-r", "output", f"backup-{step}"], check=False)
print("files in the last backup:", len(os.listdir("backup-11")))
