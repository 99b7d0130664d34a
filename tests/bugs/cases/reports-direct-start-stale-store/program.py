import os

import numpy as np
from small_model import Model

CHUNK_PATH = "state.zarr/level/0"

model = Model()
sums = []
for step in range(1, 5):
    model.advance_step(step)
    model.runtime.save_fields("state.zarr", {"level": model.field})
    sums.append(float(np.fromfile(CHUNK_PATH).sum()) if os.path.exists(CHUNK_PATH) else None)
    for _ in range(20):
        model.advance_step(step)
print([value and round(value) for value in sums])
