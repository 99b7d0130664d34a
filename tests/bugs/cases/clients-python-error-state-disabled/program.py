import sys
import threading

import numpy as np
import reprise


def set_underflow_mode() -> None:
    for _ in range(100):
        np.seterr(under="warn" if sys.argv[1] == "1" else "ignore")


def divide_by_zero() -> float:
    thread = threading.Thread(target=set_underflow_mode)  # As `main` or another task may do at this time.
    thread.start()
    thread.join()
    try:
        return (np.ones(1) / 0)[0]
    except FloatingPointError:
        return 0.0


runtime = reprise.Runtime()
with np.errstate(divide="raise"):
    quotient = runtime.launch(divide_by_zero)
print(runtime.wait(quotient))
