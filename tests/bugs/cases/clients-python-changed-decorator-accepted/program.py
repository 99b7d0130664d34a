import functools
import sys
import time

import reprise

factor, branch = map(int, sys.argv[1:])


def scale_result(factor):
    last_time = time.time()

    def decorate(function):
        @functools.wraps(function)
        def call_function():
            nonlocal last_time
            last_time = time.time()
            return factor * function()
        return call_function
    return decorate


@scale_result(factor)
def get_one() -> int:
    return 1


def get_branch(*, value=branch) -> int:
    return value


runtime = reprise.Runtime()
runtime.launch(get_one)
for step in range(3):
    def get_step(*, value=step) -> int:
        return value

    runtime.launch(get_step)
runtime.request_checkpoint("spin-up")
print(runtime.wait(runtime.launch(get_branch)))
