import multiprocessing
import sys
import time
from pathlib import Path

import reprise


def read_last_row() -> int:
    return int(Path("series.txt").read_text().split()[-1])


def get_last_row() -> int:
    time.sleep(0.2)
    return read_last_row() if sys.argv[1] == "control" else pool.apply(read_last_row)


with multiprocessing.Pool(1) as pool:
    runtime = reprise.Runtime()
    futures = []
    for step in range(1, 4):
        with open("series.txt", "a") as file:
            print(step, file=file)
        futures.append(runtime.launch(get_last_row))
    print(*[int(runtime.wait(future)) for future in futures], flush=True)
