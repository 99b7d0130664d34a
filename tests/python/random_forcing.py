"""Usage: random_forcing.py FIRST_SEED COUNT READER...

Writes random series of forcing files. Compares load_forcing, in Python and in each READER, with NumPy's interpolation
of the values that netCDF4 unpacks and masks. A READER takes a pattern, the size of a record and times in hours since
2024-02-27, and prints the values.
"""

import contextlib
import datetime
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Sequence
from pathlib import Path
from typing import TypeVar

import netCDF4
import numpy as np
import reprise
import xarray
from numpy.typing import NDArray

Option = TypeVar("Option")

TIME_UNITS = "hours since 2024-02-27"
START_DATE = datetime.datetime(2024, 2, 27)
FILE_TIME_UNITS = ["days since 2000-01-01", "hours since 1900-01-01 00:00:00.0", "minutes since 2024-02-01T06:00:00Z",
                   "seconds since 1970-01-01 00:00:00.0 0:00"]
DEFECTS = ["latitude order", "longitudes", "units", "calendar", "duplicate time", "valid range"]


def choose_option(generator: np.random.Generator, options: Sequence[Option]) -> Option:
    return options[generator.integers(len(options))]


def write_values(generator: np.random.Generator, dataset: netCDF4.Dataset, dimensions: Sequence[str]) -> None:
    shape = [len(dataset.dimensions[name]) for name in dimensions]
    data_type = np.dtype(choose_option(generator, ["i1", "i2", "i4", "f4", "f8"]))
    is_chunked = dataset.data_model == "NETCDF4" and generator.random() < 0.7
    fill_value = -100 if generator.random() < 0.5 or data_type == "i1" else None
    chunks = [generator.integers(1, size + 1) for size in shape] if is_chunked else None
    variable = dataset.createVariable("wind", data_type, dimensions, fill_value=fill_value, zlib=is_chunked,
                                      chunksizes=chunks)
    variable.set_auto_maskandscale(False)
    variable.units = "m s-1"
    stored = generator.integers(-90, 90, shape).astype(data_type)
    stored[generator.random(shape) < 0.05] = fill_value or netCDF4.default_fillvals[data_type.str[1:]]
    variable[:] = stored
    limits = [{"valid_range": np.array([-70, 80], data_type)}, {"valid_min": data_type.type(-60)},
              {"valid_max": data_type.type(60)}]
    choices = [{"scale_factor": 0.125}, {"add_offset": 3.5}, {"missing_value": np.array([7, 8], data_type)},
               choose_option(generator, limits)]
    for attributes in choices:
        if generator.random() < 0.5:
            variable.setncatts(attributes)


def write_file(generator: np.random.Generator, path: Path, hours: NDArray[np.float64], shape: Sequence[int],
               defect: str) -> None:
    time_name = choose_option(generator, ["time", "valid_time"])
    calendars = ["noleap"] if defect == "calendar" else ["standard", "proleptic_gregorian", "JULIAN"]
    calendar = choose_option(generator, calendars)
    latitudes = 50 + 0.1 * np.arange(shape[0])
    longitudes = 0.1 * np.arange(shape[1]) - (0.15 if defect == "longitudes" else 0.2)
    if defect == "latitude order":
        latitudes = latitudes[::-1]
    file_format = choose_option(generator, ["NETCDF3_CLASSIC", "NETCDF3_64BIT_DATA", "NETCDF4"])
    with netCDF4.Dataset(path, "w", format=file_format) as dataset:
        units = choose_option(generator, FILE_TIME_UNITS)
        dates = [START_DATE + datetime.timedelta(hours=hour) for hour in hours.tolist()]
        times = netCDF4.date2num(dates, units.removesuffix(" 0:00"), "julian" if calendar == "JULIAN" else "standard")
        axes = {time_name: (times, units), "lat": (latitudes, "degrees_north"),
                "lon": (longitudes % 360 if generator.random() < 0.5 else longitudes, "degrees_east")}
        for name, (values, axis_units) in axes.items():
            dataset.createDimension(name, len(values))
            dataset.createVariable(name, "f8" if name == time_name else choose_option(generator, ["f4", "f8"]), (name,))
            dataset[name].units = axis_units
            dataset[name][:] = values
        dataset[time_name].calendar = calendar
        write_values(generator, dataset, list(axes))
        if defect == "units":
            dataset["wind"].units = "knot"
        if defect == "valid range":
            dataset["wind"].valid_range = np.array([5, -5], dataset["wind"].dtype)


def read_reference(path: Path) -> NDArray[np.float64]:
    with netCDF4.Dataset(path) as dataset:
        return np.ma.filled(dataset["wind"][:].astype(float), np.nan)


def convert_to_store(generator: np.random.Generator, path: Path) -> None:
    """The store has the masked values, since Zarr has no default fill value."""
    values = read_reference(path)
    dataset = xarray.load_dataset(path, decode_cf=False)
    dataset["wind"] = (dataset.wind.dims, values, {"units": dataset.wind.units})
    chunks = [int(generator.integers(1, size + 1)) for size in values.shape]
    dataset.to_zarr(path.with_suffix(".zarr"), encoding={"wind": {"chunks": chunks}})
    path.unlink()


def load_in_python(pattern: str, size: int, times: Sequence[float]) -> NDArray[np.float64] | None:
    runtime = reprise.Runtime()
    tiles = runtime.create_partition(size, 3)
    wind = runtime.create_field("wind", tiles)
    rows = []
    try:
        for time in times:
            runtime.load_forcing(pattern, {"wind": wind}, tiles, time, time_units=TIME_UNITS, calendar="standard")
            rows.append(wind[:])
        return np.ravel(rows)
    except reprise.Error:
        return None
    finally:
        with contextlib.suppress(reprise.Error):
            runtime.finish()


def run_reader(reader: str, pattern: str, size: int, times: Sequence[float]) -> NDArray[np.float64] | None:
    command = [reader, pattern, str(size), *map(str, times)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    return np.array(process.stdout.split(), float) if process.returncode == 0 else None


def check_series(seed: int, directory: Path, readers: Sequence[str]) -> None:
    generator = np.random.default_rng(seed)
    defect = DEFECTS[seed // 4 % len(DEFECTS)] if seed % 4 == 3 else ""
    shape = generator.integers(2, 7, 2)
    hours = np.arange(generator.integers(8, 30)) * choose_option(generator, [1 / 6, 1, 6])
    parts = np.array_split(hours, generator.integers(2, 5))
    records = []
    for part, number in zip(parts, generator.permutation(len(parts)), strict=True):
        is_defective = bool(defect) and part is parts[-1]
        path = directory / f"wind-{number}.nc"
        write_file(generator, path, part - (hours[1] if is_defective and defect == "duplicate time" else 0), shape,
                   defect if is_defective else "")
        records.append(read_reference(path))
        if not is_defective and generator.random() < 0.3:
            convert_to_store(generator, path)
    times = sorted(generator.uniform(0, hours[-1], 6).tolist())
    expected = np.apply_along_axis(lambda values: np.interp(times, hours, values), 0, np.concatenate(records)).ravel()
    arguments = (f"{directory}/wind-*", int(shape.prod()), times)
    results = {"Python": load_in_python(*arguments)} | {reader: run_reader(reader, *arguments) for reader in readers}
    for name, actual in results.items():
        message = f"seed {seed}, {name}, {defect or 'valid'}"
        assert (actual is None) == bool(defect), message
        if actual is not None:
            np.testing.assert_allclose(actual, expected, rtol=1e-9, atol=1e-9, err_msg=message)


def main() -> None:
    warnings.simplefilter("ignore")
    first_seed, count = int(sys.argv[1]), int(sys.argv[2])
    for seed in range(first_seed, first_seed + count):
        with tempfile.TemporaryDirectory() as directory:
            check_series(seed, Path(directory), sys.argv[3:])
    print(count, "series")


if __name__ == "__main__":
    main()
