"""Numbers each snapshot by the count of the existing ones. Reprise creates the output directory."""
import glob
import time

import numpy as np
import reprise
from reprise import OutputFile, Read, ReadWrite


def raise_level(level: ReadWrite):
    time.sleep(0.03)
    level += 1


def write_snapshot(level: Read, path: OutputFile):
    np.savetxt(path, level)


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
step = 0
while step < 200:
    (step,) = runtime.register_loop_state(step)
    runtime.launch_index(raise_level, 2, level[tiles])
    step += 1
    if step % 10 == 0:
        runtime.launch(write_snapshot, level[tiles.whole], f"output/snapshot_{len(glob.glob('output/*.txt')):03}.txt")
print(len(glob.glob("output/*.txt")), "snapshots")
