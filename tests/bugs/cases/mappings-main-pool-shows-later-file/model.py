import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import reprise

IS_CONTROL = sys.argv[1] == "control"
pool = ThreadPoolExecutor(1)
pool.submit(int).result()


def call_function(function: Callable[..., Any], *arguments: object) -> Any:
    time.sleep(0.2)
    return function(*arguments) if IS_CONTROL else pool.submit(function, *arguments).result()


def read_size() -> int:
    return call_function(os.path.getsize, "series.txt")


runtime = reprise.Runtime()
futures = []
for step in range(1, 4):
    with open("series.txt", "a") as file:
        print(step, file=file)
    futures.append(runtime.launch(read_size))
print(*[int(runtime.wait(future)) for future in futures], flush=True)
