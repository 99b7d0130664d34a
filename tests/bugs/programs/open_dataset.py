"""Usage: open_dataset.py LIBRARY keep|close. A task writes its output with that library, and keeps a reference."""

import sys

import h5py
import netCDF4
import reprise

HDF5_OPTIONS: dict[str, dict[str, object]] = {
    "h5py": {},
    "h5py-latest": {"libver": "latest"},
    "h5py-paged": {"fs_strategy": "page", "page_buf_size": 65536},
}
open_files = []


def write_level(path: reprise.OutputFile) -> None:
    if sys.argv[1] == "netCDF4":
        open_files.append(file := netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET"))
        file.createDimension("x", 1)
        file.createVariable("level", "f8", ("x",))[:] = 42.0
    else:
        open_files.append(file := h5py.File(path, "w", **HDF5_OPTIONS[sys.argv[1]]))
        file.create_dataset("level", data=[42.0], chunks=(1,))
    if sys.argv[2] == "close":
        file.close()


with reprise.Runtime() as runtime:
    runtime.launch(write_level, "level.nc")
    runtime.wait(runtime.request_checkpoint())
