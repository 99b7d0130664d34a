"""Wrote the run directory 0.3.0/run-py, and is an input of that run, so no byte of it may change."""
import time

import numpy as np
import reprise


def mix_tile(tile: reprise.Read, halo: reprise.Read, output: reprise.Write, options: dict[str, float]) -> float:
    time.sleep(0.002)
    output[:] = options["weight"] * tile + 0.3 * halo[0] + options["source"]
    return float(output[0] + output[-1])


runtime = reprise.Runtime()
tiles = runtime.create_partition(15, 5)
halos = runtime.create_subset_list([runtime.create_subset([(3 * tile + 3) % 15]) for tile in range(5)])
current, following = runtime.create_field("current", tiles), runtime.create_field("following", tiles)
flags = runtime.create_field("flags", tiles, np.int8)
runtime.write(current[tiles.whole], np.arange(15.0))
runtime.write(flags[tiles.whole], np.arange(-7, 8, dtype=np.int8))
for step in range(1, 151):
    values = runtime.launch_index(mix_tile, 5, current[tiles], current[halos], following[tiles],
                                  {"weight": 0.7, "source": 0.1 * step})
    current, following = following, current
    print(step, f"{runtime.wait(runtime.reduce('sum', values)):.17g}")
print("checksum", runtime.compute_checksum(), runtime.read(flags[tiles.whole]).tolist())
