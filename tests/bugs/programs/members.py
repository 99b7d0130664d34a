"""An ensemble with one directory for each member. A member whose PROBED_PATH exists gets a hot start.

Usage: members.py PROBED_PATH [--checkpoint-before-probe]. It prints `pause N` where the case kills it.
"""
import os
import sys
import time

import numpy as np
import reprise
from reprise import OutputFile, Read, ReadWrite


def advance_member(level: ReadWrite, source: float) -> float:
    level += source
    return level.sum()


def write_restart(level: Read, path: OutputFile):
    np.savetxt(path, level)


def advance_step(source):
    return runtime.wait(runtime.reduce("sum", runtime.launch_index(advance_member, 4, level[members], source)))


def pause_program(pause_index):
    print("pause", pause_index)
    time.sleep(3)


runtime = reprise.Runtime()
members = runtime.create_partition(4, 4)
level = runtime.create_field("level", members)
is_checkpoint_early = "--checkpoint-before-probe" in sys.argv
advance_step(1.0)
if is_checkpoint_early:
    runtime.wait(runtime.request_checkpoint())
    advance_step(1.0)
is_hot_start = os.path.exists(sys.argv[1])
runtime.launch_index(write_restart, 4, level[members], "member{}/restart.txt")
for pause_index in range(1 if is_checkpoint_early else 2):
    advance_step(1.0)
    if not is_checkpoint_early:
        runtime.wait(runtime.request_checkpoint())
    advance_step(1.0)
    pause_program(pause_index)
print("hot start", is_hot_start, "total", advance_step(100.0 if is_hot_start else 1.0))
