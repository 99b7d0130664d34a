"""Tasks give two outputs the octal mode argv[1], and leave that of a third one alone."""
import os
import sys

import reprise
from reprise import OutputFile


def write_result(mode: int, path: OutputFile):
    with open(path, "w") as file:
        if os.path.basename(path) != "inherited":
            os.chmod(path if os.path.basename(path) == "by-path" else file.fileno(), mode)


runtime = reprise.Runtime()
for name in ("by-path", "by-descriptor", "inherited"):
    runtime.launch(write_result, int(sys.argv[1], 8), name)
