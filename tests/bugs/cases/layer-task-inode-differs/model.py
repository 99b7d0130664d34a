"""Usage: model.py FILE_COUNT. A task compares fstat and stat of a file of `main`, and reads other files in between."""
import os
import sys
from pathlib import Path

import reprise

PATHS = [Path(f"station-{index}.txt") for index in range(int(sys.argv[1]))]


def compare_identities() -> bool:
    with PATHS[0].open() as file:
        for path in PATHS:
            path.read_text()
        status = os.fstat(file.fileno())
        return [path for path in PATHS if os.path.samestat(status, path.stat())] == PATHS[:1]


runtime = reprise.Runtime()
for path in PATHS:
    path.write_text("1")
print(bool(runtime.wait(runtime.launch(compare_identities))))
