"""Runs as another user. Creates the run's hidden directory while it is absent, and prints what it can then read."""
import os
import sys
import time
from pathlib import Path

directory, deadline = Path(sys.argv[1]), time.monotonic() + 30
os.umask(0)


def wait_for_names(path, is_enough):
    names = set()
    while not is_enough(names) and time.monotonic() < deadline:
        names |= {name for name in os.listdir(path) if "-" in name}
        time.sleep(0.002)
    return names


hidden_directory = directory / wait_for_names(directory, bool).pop()
while hidden_directory.exists() and time.monotonic() < deadline:
    time.sleep(0.002)
if sys.argv[2] == "create":
    hidden_directory.mkdir(0o777)
    (hidden_directory / "keep").touch()
    # An entry is named HASH-POSITION, and the positions have a constant stride.
    entries = wait_for_names(hidden_directory, lambda names: len(names) >= 2)
    first_position, second_position = sorted(int(name.split("-")[1]) for name in entries)
    entry = (
        hidden_directory / f"{entries.pop().split('-')[0]}-{second_position + 2 * (second_position - first_position)}"
    )
    entry.mkdir(0o777)
    with open(entry / "level.txt", "w+") as staged_file:
        while not (text := staged_file.read()) and time.monotonic() < deadline:
            time.sleep(0.002)
        print(text, end="")
else:
    while time.monotonic() < deadline:
        for parent, _, names in os.walk(directory):
            for name in names:
                if os.access(Path(parent) / name, os.R_OK):
                    print(Path(parent) / name, flush=True)
        time.sleep(0.002)
