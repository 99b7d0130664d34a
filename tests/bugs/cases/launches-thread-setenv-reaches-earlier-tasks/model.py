import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import reprise

IS_CONTROL = sys.argv[1] == "control"


def read_flux() -> int:
    time.sleep(0.1)
    return int(os.environ["FLUX"])


pool = ThreadPoolExecutor(1)
runtime = reprise.Runtime()
futures = []
for step in range(1, 7):
    pool.submit(os.environ.update, FLUX=str(step)).result()
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if IS_CONTROL:
        runtime.wait(futures[-1])
print(*[int(runtime.wait(future)) for future in futures], flush=True)
