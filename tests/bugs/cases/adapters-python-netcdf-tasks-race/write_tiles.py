import netCDF4
import numpy as np
import reprise

STEP_COUNT = 60


def write_tile(values: reprise.Read, path: reprise.OutputFile):
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as dataset:
        dataset.createDimension("x", len(values))
        dataset.createVariable("values", "f8", ("x",))[:] = values


with reprise.Runtime() as runtime:
    tiles = runtime.create_partition(800, 8)
    field = runtime.create_field("values", tiles)
    runtime.write(field[tiles.whole], np.arange(800.0))
    for step in range(STEP_COUNT):
        runtime.launch_index(write_tile, 8, field[tiles], f"step_{step}_{{}}.nc")
correct_count = 0
for step, tile in np.ndindex(STEP_COUNT, 8):
    with netCDF4.Dataset(f"step_{step}_{tile}.nc") as dataset:
        correct_count += np.array_equal(dataset["values"][:], np.arange(100) + 100 * tile)
print(correct_count, "correct files")
