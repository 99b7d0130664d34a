"""Rank 0 replaces a file by a copy, and changes that only after the other node has opened the file."""
import fcntl
import os
import sys
import time
from pathlib import Path

import reprise


def pass_gate(name, should_wait):
    gate = Path(os.environ["REPRISE_DIRECT_PATHS"], name)
    if not should_wait:
        gate.touch()
    while not gate.exists():
        time.sleep(0.01)


runtime = reprise.Runtime()
runtime.compute_checksum()
with open("marker", "w") as marker:
    is_rank_zero = os.readlink(f"/proc/self/fd/{marker.fileno()}").endswith("/marker")
Path("level").read_text()
pass_gate("read", is_rank_zero)
if not is_rank_zero and sys.argv[1] == "trigger":
    pass_gate("copied", True)
reader, writer = os.open("level", os.O_RDONLY), os.open("level", os.O_RDWR)
if not is_rank_zero:
    pass_gate("opened", False)
    pass_gate("written", True)
level = os.read(reader, 9)
fcntl.lockf(writer, fcntl.LOCK_EX)
if is_rank_zero:
    pass_gate("copied", False)
    pass_gate("opened", True)
os.write(writer, b"new")
pass_gate("written", False)
assert level == b"old", level
