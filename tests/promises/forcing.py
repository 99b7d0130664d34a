#!/usr/bin/env python3
"""Writes the forcing files of the recorder, and defines their values. Needs netCDF4 and numpy only to write."""

import argparse
from pathlib import Path

STEPS_PER_RECORD = 8
RECORDS_PER_FILE = 16


def get_record_value(record_index: int, element_index: int) -> int:
    """The values are integers below 2^20, so every formula for a linear interpolation is exact."""
    return (record_index * 1009 + element_index + 1) ** 3 % 1000003


def interpolate_forcing(step: int, element_count: int) -> list[float]:
    record_index, offset = divmod(step, STEPS_PER_RECORD)
    return [((STEPS_PER_RECORD - offset) * get_record_value(record_index, index)
             + offset * get_record_value(record_index + 1, index)) / STEPS_PER_RECORD for index in range(element_count)]


def write_forcing(directory: Path, step_count: int, element_count: int) -> str:
    """Writes NetCDF-3 and NetCDF-4 files in turn, and returns their pattern."""
    import netCDF4

    directory.mkdir(parents=True)
    for file_index in range(step_count // (STEPS_PER_RECORD * RECORDS_PER_FILE) + 2):
        records = range(file_index * RECORDS_PER_FILE, (file_index + 1) * RECORDS_PER_FILE)
        with netCDF4.Dataset(directory / f"{file_index}.nc", "w",
                             format="NETCDF4" if file_index % 2 else "NETCDF3_CLASSIC") as dataset:
            dataset.createDimension("time", len(records))
            dataset.createDimension("element", element_count)
            times = dataset.createVariable("time", "f8", ("time",))
            times.units = "seconds since 1970-01-01"
            times[:] = [record * STEPS_PER_RECORD for record in records]
            dataset.createVariable("wind", "f8", ("time", "element"))[:] = [
                [get_record_value(record, index) for index in range(element_count)] for record in records]
    return f"{directory}/*.nc"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("step_count", type=int)
    parser.add_argument("element_count", type=int, help="6 for each tile")
    options = parser.parse_args()
    print(write_forcing(options.directory, options.step_count, options.element_count))
