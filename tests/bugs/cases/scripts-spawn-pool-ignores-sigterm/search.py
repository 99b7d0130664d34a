"""Takes the first result of a pool, whose exit terminates the other worker."""
import multiprocessing
import sys
import time

import reprise


def search_parameter(seconds):
    time.sleep(seconds)
    return seconds


if __name__ == "__main__":
    runtime = reprise.Runtime() if sys.argv[1] == "runtime-first" else None
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        print("first result", next(pool.imap_unordered(search_parameter, [600, 1])))
    runtime = runtime or reprise.Runtime()
    print("done")
