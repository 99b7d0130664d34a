import sys

import reprise

is_control, value = map(int, sys.argv[1:])


def get_default(argument: int, *, default: int = value) -> int:
    return default


runtime = reprise.Runtime()
future = runtime.launch(get_default, value if is_control else 0)
runtime.request_checkpoint()
sys.stderr.write(f"result {runtime.wait(future)}\n")
