"""Compares launches with plain calls. The arrays have equal values and change their order within a repeated loop."""
import sys
import zlib
from typing import Any

import numpy as np
import reprise


def compute_checksum(options: dict[str, Any]) -> int:
    matrix = options["matrix"]
    return zlib.crc32(matrix.sum(axis=0).tobytes() + matrix.ravel("K").tobytes() + matrix.tobytes("A"))


values = np.random.default_rng(1).random((20, 3, 4))
matrices = [values, np.asfortranarray(values), values.transpose(1, 2, 0).copy().transpose(2, 0, 1),
            np.broadcast_to(values[0], values.shape)]
if sys.argv[1] == "control":
    matrices = [matrix.copy() for matrix in matrices]
runtime = reprise.Runtime()
difference_count = 0
for step in range(300):
    options = {"offsets": np.array(1.5), "matrix": matrices[step // 25 % len(matrices)]}
    checksums = runtime.wait(runtime.gather(runtime.launch_index(compute_checksum, 4, options)))
    difference_count += np.count_nonzero(checksums != compute_checksum(options))
print(difference_count, "results differ")
