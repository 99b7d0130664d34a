"""A task leaves its output open in the library that the first argument names. The second is a barrier's directory."""

import sys
import time
from pathlib import Path

import h5py
import netCDF4
import reprise

LIBRARY, BARRIER = sys.argv[1], Path(sys.argv[2])
open_files = []


def write_level(path: reprise.OutputFile) -> None:
    if LIBRARY.startswith("h5py"):
        open_files.append(file := h5py.File(path, "w", libver="latest" if LIBRARY == "h5py-latest" else None))
        file.create_dataset("level", data=[42.0], chunks=(1,))
    else:
        open_files.append(file := netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET"))
        file.createDimension("x", 1)
        file.createVariable("level", "f8", ("x",))[:] = 42.0


def wait_at_barrier() -> int:
    (BARRIER / "reached").touch()
    while not (BARRIER / "open").exists():
        time.sleep(0.01)
    return 0


runtime = reprise.Runtime()
runtime.launch(write_level, "level.nc")
runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(wait_at_barrier))
runtime.finish()
for open_file in open_files:
    open_file.close()
