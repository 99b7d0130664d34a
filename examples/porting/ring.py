import json, sys, time
import numpy as np
import reprise
from reprise import Read, Write
def relax(tile: Read, ghost: Read, output: Write, scale: float, count: int) -> float:
    for _ in range(count // 20001 + 1):
        x = np.sin(np.full(min(count, 20000), tile[0] + 1))[-1] + 1
    output[:] = 0.5 * (tile + np.concatenate([ghost, tile[:-1]])) + x / (1 + scale)
    return output[0]
runtime = reprise.Runtime()
tiles = runtime.create_partition(48 * 64, 48)
ghosts = runtime.create_subset_list([runtime.create_subset([(tile * 64 - 1) % (48 * 64)]) for tile in range(48)])
a, b = runtime.create_field("a", tiles), runtime.create_field("b", tiles)
runtime.write(a[runtime.create_range(0, 1)], [1.0])
scale = 1.0
runtime.read(a[runtime.create_range(0, 1)])
start = time.monotonic()
for step in range(int(sys.argv[2])):
    scale = runtime.reduce("sum", runtime.launch_index(relax, 48, a[tiles], a[ghosts], b[tiles], scale, int(sys.argv[1])))
    a, b = b, a
print(json.dumps({"result": runtime.wait(scale), "seconds": time.monotonic() - start}))
