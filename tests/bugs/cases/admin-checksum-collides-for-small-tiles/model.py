"""Sets the last byte of each of two tiles to 0 to 15, and prints the count of different checksums. The argument is the
tile size."""
import itertools
import sys

import numpy as np
import reprise

tile_size = int(sys.argv[1])
runtime = reprise.Runtime()
tiles = runtime.create_partition(2 * tile_size, 2)
flags = runtime.create_field("flags", tiles, np.uint8)
checksums = set()
for first, second in itertools.product(range(16), repeat=2):
    values = np.zeros(2 * tile_size, np.uint8)
    values[tile_size - 1], values[-1] = first, second
    runtime.write(flags[tiles.whole], values)
    checksums.add(runtime.compute_checksum())
print(len(checksums))
