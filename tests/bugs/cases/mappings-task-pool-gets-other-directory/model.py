import functools
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reprise

IS_CONTROL = sys.argv[1] == "control"


@functools.cache
def get_pool() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(1)


def load_wind() -> int:
    return int(Path("wind.txt" if IS_CONTROL else os.path.abspath("wind.txt")).read_text())


def compute_level() -> int:
    time.sleep(0.3)
    return get_pool().submit(load_wind).result()


root = Path.cwd()
for member in range(1, 7):
    (root / f"member{member}").mkdir()
    (root / f"member{member}/wind.txt").write_text(str(member))
runtime = reprise.Runtime()
futures = []
for member in range(1, 7):
    os.chdir(root / f"member{member}")
    futures.append(runtime.launch(compute_level))
print(*[int(runtime.wait(future)) for future in futures], flush=True)
