"""Wrote the run in 0.3.0/stores.tar.xz, and is an input of that run, so no byte of it may change.

It makes the calls that later versions turn into other tasks or arguments.
"""
import time

import numpy as np
import reprise
from reprise import StoredField


def sum_tile(values: reprise.Read, tile: reprise.PointIndex) -> float:
    return float(values.sum()) * (tile + 1)


runtime = reprise.Runtime()
source = 0.0
for name, size, dtype in (("missing", 6, "f8"), ("columns", 2_400_000, "f8"), ("layers", 180_000, "f8"),
                          ("signed", 6, "u1")):
    halves = runtime.create_partition(size, 2)
    loaded = runtime.create_field(name, halves, dtype)
    runtime.load_fields("input.zarr", {name: loaded})
    source += runtime.wait(runtime.reduce("sum", runtime.launch_index(sum_tile, 2, loaded[halves])))
    runtime.destroy(loaded)

tiles = runtime.create_partition(6, 2)
fields = {name: runtime.create_field(name, tiles, name)
          for name in ("bool", "int8", "int16", "uint16", "float16", "complex64", "complex128", "int64", "float64")}
runtime.write(fields["float64"][tiles.whole], np.ma.masked_greater(np.arange(6.0), 3))
runtime.write(fields["int16"][tiles.whole], np.ma.masked_less(np.arange(-3, 3), 0))
for step in range(1, 151):
    for field in fields.values():
        def add_step(values: reprise.ReadWrite, *, increment: int = step) -> None:
            values += np.array(-increment).astype(values.dtype)

        runtime.launch_index(add_step, 2, field[tiles])

    def weigh_tile(values: reprise.Read, counts: reprise.Read, *, weight: float = source / step) -> float:
        time.sleep(0.005)
        return weight * float(values.sum() + counts.sum())

    sums = runtime.launch_index(weigh_tile, 2, fields["float64"][tiles], fields["int16"][tiles])
    if step % 30 == 0:
        runtime.save_fields(f"types_{step}.zarr",
                            {**fields, "int64": StoredField(fields["int64"], attributes={"_FillValue": -32768.0})})
        runtime.save_fields(f"bytes_{step}.zarr",
                            {"int8": StoredField(fields["int8"], attributes={"_FillValue": 255}),
                             "int16": StoredField(fields["int16"], ["element", "byte"])})
    print(step, f"{runtime.wait(runtime.reduce('sum', sums)):.17g}")
    if step == 130:
        runtime.request_checkpoint("late")
print("checksum", runtime.compute_checksum())
