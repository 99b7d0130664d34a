"""Tasks copy an earlier output to a scratch directory. With the argument `stat`, `main` prints its size first."""
import os
import subprocess
import sys
import tempfile

import reprise
from reprise import OutputFile, ReadWrite


def write_forcing(path: OutputFile) -> None:
    with open(path, "w") as file:
        file.write("5\n")


def add_forcing(level: ReadWrite) -> None:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["cp", "forcing.txt", directory], check=False)
        for name in os.listdir(directory):
            with open(os.path.join(directory, name)) as file:
                level += float(file.read())


runtime = reprise.Runtime()
tiles = runtime.create_partition(3, 3)
level = runtime.create_field("level", tiles)
runtime.launch(write_forcing, "forcing.txt")
if sys.argv[1] == "stat":
    print("size", os.path.getsize("forcing.txt"))
runtime.launch_index(add_forcing, 3, level[tiles])
print(runtime.read(level[tiles.whole]))
