"""Looks for override.txt once. Prints the result before and after a task that waits for the loopback port argv[1]."""

import os
import socket
import sys
import time

import reprise


def wait_for_listener() -> int:
    while True:
        with socket.socket() as connection:
            if connection.connect_ex(("127.0.0.1", int(sys.argv[1]))) == 0:
                return 0
        time.sleep(0.05)


runtime = reprise.Runtime()
has_override = os.path.exists("override.txt")
print("before", has_override, flush=True)
runtime.wait(runtime.launch(wait_for_listener))
print("after", has_override)
