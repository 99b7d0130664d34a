"""A task writes result.txt under a temporary name, and sets mode 644 before or after the rename."""

import os
import sys
from pathlib import Path

import reprise


def write_result(path: reprise.OutputFile) -> None:
    temporary_path = Path(os.fspath(path) + ".tmp")
    temporary_path.write_text("result\n")
    if sys.argv[1] == "trigger":
        temporary_path.chmod(0o644)
    os.rename(temporary_path, path)
    if sys.argv[1] == "control":
        os.chmod(path, 0o644)


os.umask(0o022)
runtime = reprise.Runtime()
runtime.launch(write_result, "result.txt")
