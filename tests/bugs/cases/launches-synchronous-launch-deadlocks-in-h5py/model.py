import sys
import time

import h5py
import reprise


def sum_levels() -> int:
    time.sleep(0.05)
    with h5py.File("history.h5", "r") as file:
        return int(file["level"][:].sum())


def launch_sum(name: str) -> None:
    futures.append(runtime.reduce("sum", runtime.launch_index(sum_levels, 8)))


runtime = reprise.Runtime()
futures: list[reprise.Future] = []
with h5py.File("history.h5", "w") as history:
    history["level"] = [1, 2]
    history["wind"] = [3]
    history.flush()
    if sys.argv[1] == "control":
        for name in history:
            launch_sum(name)
    else:
        history.visit(launch_sum)
    print(*[int(runtime.wait(future)) for future in futures])
