"""Writes a constant wind of 10 times the member's number, and reads it as forcing. The argument formats the file's
name."""
import sys

import netCDF4
import reprise


def write_wind(path: str, speed: float) -> None:
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createDimension("time", 2)
        dataset.createDimension("x", 8)
        times = dataset.createVariable("time", "f8", ("time",))
        times.units = "seconds since 1970-01-01"
        times[:] = [0, 3600]
        dataset.createVariable("u10", "f8", ("time", "x"))[:] = speed


runtime = reprise.Runtime()
tiles = runtime.create_partition(8, 2)
wind = runtime.create_field("wind", tiles)
for member in (1, 2, 3):
    path = sys.argv[1].format(member)
    write_wind(path, 10.0 * member)
    runtime.load_forcing(path, {"u10": wind}, tiles, 1800)
    print(f"member {member} has the wind {wind[:].mean()}", flush=True)
