"""Writes each restart file and its symbolic link under a temporary name with the process ID, and renames them."""
import os
import time

import reprise


def advance_step(step: int) -> int:
    time.sleep(0.2)
    return step


runtime = reprise.Runtime()
for step in range(15):
    file_path, link_path = f"restart.tmp.{os.getpid()}", f"latest.tmp.{os.getpid()}"
    os.symlink("restart.txt", link_path)
    with open(file_path, "w") as file:
        print(runtime.wait(runtime.launch(advance_step, step)), file=file)
    os.replace(file_path, "restart.txt")
    os.replace(link_path, "latest.txt")
print(sorted(name for name in os.listdir() if not name.startswith(".")))
