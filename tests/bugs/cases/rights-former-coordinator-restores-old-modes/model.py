"""Creates files and a directory, makes them private, and prints their modes. It waits for a gate after each phase."""
import os
import sys
import tempfile
import time
from pathlib import Path

import reprise
from reprise import ReadWrite

FILE_NAMES = ["replaced", "chmod", "fchmod"]
DIRECTORY_NAMES = ["chmod-directory", "fchmod-directory"]


def wait_for_gate(tile: ReadWrite, phase: int) -> int:
    while phase > 0 and not os.path.exists(f"{sys.argv[1]}/{phase}"):
        time.sleep(0.05)
    return 0


def end_phase(phase: int) -> None:
    runtime.wait(runtime.launch(wait_for_gate, level[tiles[0]], 0))
    runtime.wait(runtime.request_checkpoint())
    print(f"phase {phase}", flush=True)
    runtime.wait(runtime.launch(wait_for_gate, level[tiles[0]], phase))


runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 4)
level = runtime.create_field("level", tiles)
for name in FILE_NAMES:
    Path(name).write_text("public\n")
for name in DIRECTORY_NAMES:
    os.mkdir(name)
end_phase(1)
descriptor, temporary_path = tempfile.mkstemp(dir=".")
os.close(descriptor)
os.rename(temporary_path, "replaced")
os.chmod("chmod", 0o600)
with open("fchmod", "a") as file:
    os.fchmod(file.fileno(), 0o600)
os.chmod("chmod-directory", 0o700)
os.fchmod(os.open("fchmod-directory", os.O_RDONLY), 0o700)
end_phase(2)
print("modes", *(f"{os.stat(name).st_mode & 0o777:o}" for name in FILE_NAMES + DIRECTORY_NAMES))
