"""Lists rivers/ once. Prints the count before and after a task that waits for the file REPRISE_DIRECT_PATHS."""

import os
import time

import reprise


def wait_for_marker() -> int:
    while not os.path.exists(os.environ["REPRISE_DIRECT_PATHS"]):
        time.sleep(0.02)
    return 0


runtime = reprise.Runtime()
river_count = len(os.listdir("rivers"))
print("before", river_count, flush=True)
runtime.wait(runtime.launch(wait_for_marker))
print("after", river_count)
