"""A task writes a NetCDF file, and leaves its dataset to the garbage collector. The control closes it."""
import sys

import netCDF4
import reprise


def write_snapshot(path: reprise.OutputFile, should_close: bool) -> None:
    dataset = netCDF4.Dataset(path, "w")
    dataset.createDimension("x", 2)
    dataset.createVariable("level", "f8", ("x",))[:] = [1, 2]
    if should_close:
        dataset.close()


with reprise.Runtime() as runtime:
    runtime.launch(write_snapshot, "snapshot.nc", sys.argv[1] == "control")
