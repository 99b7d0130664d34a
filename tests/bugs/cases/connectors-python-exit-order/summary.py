"""Ends while a task that uses a thread pool is pending."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import reprise


def write_sum(values: reprise.Read, path: reprise.OutputFile) -> None:
    with ThreadPoolExecutor(2) as pool:
        Path(path).write_text(str(sum(pool.map(float, values))))


runtime = reprise.Runtime()
tiles = runtime.create_partition(10, 2)
level = runtime.create_field("level", tiles)
runtime.write(level[tiles.whole], np.arange(10.0))
runtime.launch(write_sum, level[tiles.whole], "sum.txt")
if sys.argv[1] == "control":
    runtime.finish()
