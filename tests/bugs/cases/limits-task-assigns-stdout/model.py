"""Prints a line while a task captures sys.stdout. The events only force the overlap, and time out without workers."""

import contextlib
import io
import sys
import threading

import reprise

is_capturing, has_printed = threading.Event(), threading.Event()


def wait_for_print() -> None:
    is_capturing.set()
    has_printed.wait(1.5)


def capture_output() -> int:
    if sys.argv[1] == "control":
        with contextlib.redirect_stdout(io.StringIO()):
            wait_for_print()
    else:
        saved_stream, sys.stdout = sys.stdout, io.StringIO()
        wait_for_print()
        sys.stdout = saved_stream
    return 1


runtime = reprise.Runtime()
task_count = runtime.reduce("sum", runtime.launch_index(capture_output, 1))
is_capturing.wait(1.5)
print("launched", flush=True)
has_printed.set()
runtime.wait(task_count)
