import functools
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import reprise

IS_CONTROL = sys.argv[1] == "control"


@functools.cache
def get_pool() -> ProcessPoolExecutor:
    return ProcessPoolExecutor(1)


def read_forcing(path: str) -> int:
    return int(Path(path).read_text()) if os.path.exists(path) else 0


def compute_level(step: int) -> int:
    time.sleep(0.3 * step)
    if IS_CONTROL:
        with ProcessPoolExecutor(1) as pool:
            return pool.submit(read_forcing, f"forcing{step}.txt").result()
    return get_pool().submit(read_forcing, f"forcing{step}.txt").result()


runtime = reprise.Runtime()
futures = []
for step in range(1, 5):
    Path(f"forcing{step}.txt").write_text(str(step))
    futures.append(runtime.launch(compute_level, step))
print(*[int(runtime.wait(future)) for future in futures], flush=True)
