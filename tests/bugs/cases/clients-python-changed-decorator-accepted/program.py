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


def define_task(step):
    def get_step(*, value=step) -> int:
        return value
    return get_step


runtime = reprise.Runtime()
runtime.launch(get_one)
get_step = define_task(-1)
step = 0
while step < 8:
    step, = runtime.register_loop_state(step)
    get_step = define_task(step)
    runtime.launch(get_step)
    step += 1
runtime.request_checkpoint("spin-up")
print(runtime.wait(runtime.launch(get_branch)))
