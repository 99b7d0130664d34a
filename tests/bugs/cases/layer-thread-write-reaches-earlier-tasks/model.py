"""A thread writes the input of each step."""
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import reprise
from reprise import ReadWrite

IS_CONTROL = sys.argv[1] == "control"


def read_value(level: ReadWrite) -> float:
    time.sleep(0.02)
    return float(Path("flux.txt").read_text())


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
pool = ThreadPoolExecutor(1)
futures = []
for step in range(1, 7):
    if IS_CONTROL:
        Path("flux.txt").write_text(str(step))
    else:
        pool.submit(Path("flux.txt").write_text, str(step)).result()
    futures.append(runtime.reduce("max", runtime.launch_index(read_value, 2, level[tiles])))
print(*[int(runtime.wait(future)) for future in futures])
