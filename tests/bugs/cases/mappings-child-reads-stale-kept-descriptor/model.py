import functools
import io
import subprocess
import sys
from pathlib import Path

import reprise

IS_CONTROL = sys.argv[1] == "control"


@functools.cache
def get_forcing_file() -> io.BufferedReader:
    return open("forcing.txt", "rb")


def read_forcing() -> int:
    file = open("forcing.txt", "rb") if IS_CONTROL else get_forcing_file()
    file.seek(0)
    file.raw.seek(0)
    return int(subprocess.check_output(["cat"], stdin=file))


Path("forcing.txt").touch()
runtime = reprise.Runtime()
values = []
for step in range(1, 7):
    with open("forcing.txt", "r+") as forcing_file:
        print(step, file=forcing_file)
    values.append(int(runtime.wait(runtime.launch(read_forcing))))
print(*values, flush=True)
