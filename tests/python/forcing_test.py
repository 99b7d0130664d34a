"""load_forcing in one process, on files that xarray writes."""

import contextlib
import importlib.util
import os
import tempfile
import unittest
import warnings
from pathlib import Path

import numcodecs
import numpy as np
import reprise
import xarray
import zarr

HAS_NETCDF4 = importlib.util.find_spec("netCDF4") is not None
FORMAT = {} if zarr.__version__.startswith("2.") else {"zarr_format": 2}
CELLS = np.arange(35.0).reshape(5, 7)
UNITS = "seconds since 2024-03-01"


def compute_wind(hours):
    """It is not linear in time, so only the two nearest records give the expected value."""
    return np.add.outer(np.square(hours), CELLS)


class ForcingTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        self.runtime = reprise.Runtime()
        self.start_runtime()
        self.addCleanup(self.end_runtime)
        warnings.simplefilter("ignore")

    def start_runtime(self):
        self.end_runtime()
        self.runtime = reprise.Runtime()
        self.grid = self.runtime.create_grid([reprise.GridAxis(5, 2, 1), reprise.GridAxis(7, 3, 2)])
        self.wind = self.runtime.create_field("wind", self.grid)

    def end_runtime(self):
        with contextlib.suppress(reprise.Error):  # The test has seen it.
            self.runtime.finish()

    def write_file(self, name, hours, wind=None, encoding=None, **time_attributes):
        time = ("valid_time", np.array(hours) + 24, {"units": "hours since 2024-02-29", **time_attributes})
        values = compute_wind(hours) if wind is None else wind
        dataset = xarray.Dataset({"u10": (("valid_time", "y", "x"), values, {"units": "m s**-1"})},
                                 {"valid_time": time})
        if name.endswith(".nc"):
            dataset.to_netcdf(self.directory / name, encoding={"u10": encoding or {}})
        else:
            dataset.to_zarr(self.directory / name, mode="w", encoding={"u10": encoding or {}})

    def load_wind(self, hours, pattern="*", field=None, **options):
        self.runtime.load_forcing(self.directory / pattern, {"u10": field or self.wind}, self.grid, 3600 * hours,
                                  **{"time_units": UNITS, **options})
        return self.wind[:, :]

    def assert_refused(self, message, *arguments, **options):
        with self.assertRaisesRegex(reprise.Error, message):
            self.load_wind(*arguments, **options)
        self.start_runtime()

    def test_values_are_interpolated_across_a_series_of_files(self):
        self.write_file("c.zarr", [0, 1, 2], encoding={"chunks": (2, 3, 4)})
        self.write_file("b.nc" if HAS_NETCDF4 else "b.zarr", [3, 4],
                        encoding={"dtype": "i2", "scale_factor": 0.25, "add_offset": 3.0, "_FillValue": -32767})
        self.write_file("a.nc" if HAS_NETCDF4 else "a.zarr", [5], encoding={"dtype": "f4"})
        for hours in [*np.arange(0, 5.1, 0.25), 0.5, 4]:
            expected = np.interp(hours, range(6), np.arange(6)**2) + CELLS
            np.testing.assert_array_equal(self.load_wind(hours), expected, str(hours))

    def test_a_plain_partition_and_indices_select_values(self):
        self.write_file("a.zarr", [0, 2])
        tiles = self.runtime.create_partition(35, 4)
        field = self.runtime.create_field("plain", tiles, np.float32)
        self.runtime.load_forcing(self.directory / "a.zarr", {"u10": field}, tiles, 3600, time_units=UNITS)
        np.testing.assert_array_equal(field[:], CELLS.ravel() + 2)
        points = self.runtime.create_partition(4, 2)
        field = self.runtime.create_field("points", points)
        indices = self.runtime.create_field("indices", points, np.int64)
        for values, expected in (([34, -1, 8, 8], [34, np.nan, 8, 8]), ([1, 2, 3, 0], [1, 2, 3, 0])):
            indices[:] = values
            self.runtime.load_forcing(self.directory / "a.zarr", {"u10": field}, points, 0, time_units=UNITS,
                                      indices=indices)
            np.testing.assert_array_equal(field[:], expected)
        indices[:] = [0, 0, 0, 35]
        with self.assertRaisesRegex(reprise.Error, "index 35 .* has 35 values"):
            self.runtime.load_forcing(self.directory / "a.zarr", {"u10": field}, points, 0, time_units=UNITS,
                                      indices=indices)
            field[:]

    def test_a_missing_value_is_nan_or_the_fill_value_of_the_field(self):
        wind = compute_wind([0, 1])
        wind[1, 0, 0] = np.nan
        self.write_file("a.zarr", [0, 1], wind, {"_FillValue": -9999.0})
        self.assertEqual(self.load_wind(0)[0, 0], 0)
        self.assertTrue(np.isnan(self.load_wind(0.5)[0, 0]))
        field = reprise.StoredField(self.wind, attributes={"_FillValue": -1})
        self.assertEqual(self.load_wind(0.5, field=field)[0, :2].tolist(), [-1, 1.5])

    def test_a_history_serves_as_forcing(self):
        for time in (0, 7200):
            self.wind[:, :] = np.where(CELLS == 0, 1e20, CELLS + time)
            fields = {"u10": reprise.StoredField(self.wind, attributes={"_FillValue": 1e20})}
            self.runtime.append_fields(self.directory / "a.zarr", fields, time, time_units=UNITS)
        np.testing.assert_array_equal(self.load_wind(1), np.where(CELLS == 0, np.nan, CELLS + 3600))

    def test_the_model_time_has_the_calendar_of_the_files(self):
        self.write_file("a.zarr", [24, 25], calendar="360_day")  # February 30 lies between the reference dates.
        np.testing.assert_array_equal(self.load_wind(1), compute_wind(25))
        self.assert_refused('calendar "360_day" has other days than that of the model', 1, calendar="standard")

    def test_an_error_names_the_time_and_the_files(self):
        self.assert_refused("matches no file", 0)
        self.write_file("a.zarr", [0, 1, 2])
        self.write_file("c.zarr", [6, 7])
        self.assert_refused(r"time -3600 \(2024-02-29T23:00:00\) is outside .*a.zarr.*2024-03-01T07:00:00.*c.zarr", -1)
        self.assert_refused("is outside the records", 7.5)
        self.assert_refused(r"T03:00:00\) is in a gap .*T02:00:00.*a.zarr.*T06:00:00.*c.zarr.*at least 14400", 3)
        np.testing.assert_array_equal(self.load_wind(2), compute_wind(2))
        np.testing.assert_array_equal(self.load_wind(3, max_interval=14400), CELLS + 12)
        self.start_runtime()
        self.write_file("b.zarr", [2, 3])
        self.assert_refused("two records of one time.*a.zarr.*b.zarr", 0)

    def test_a_file_that_is_not_understood_is_refused(self):
        for hours, options, message in (([0, 1], {"calendar": "none"}, 'a.zarr.*calendar "none" is unknown'),
                                        ([0, 1], {"units": "months since 2024-01-01"}, 'count "months"'),
                                        ([0, 1], {"units": "hours"}, 'units "hours" are not of the form'),
                                        ([1, 0], {}, '"valid_time" must increase'),
                                        ([0], {"wind": np.zeros((1, 7, 5))}, r"shape \(7, 5\), but the field has")):
            with self.subTest(message):
                self.write_file("a.zarr", hours, **options)
                self.assert_refused(message, 0)
        self.write_file("a.zarr", [0, 1])
        self.assert_refused("has the dimensions", 0, field=reprise.StoredField(self.wind, ("x", "y")))
        self.assert_refused("has the units", 0, field=reprise.StoredField(self.wind, attributes={"units": "knot"}))

    def test_a_rewritten_file_and_another_directory_give_their_own_values(self) -> None:
        for name in ("a.zarr", "a.nc") if HAS_NETCDF4 else ("a.zarr",):
            for speed in (1, 2, 3):
                self.write_file(name, [0, 1], np.full((2, 5, 7), float(speed)))
                self.assertEqual(self.load_wind(0.5, name)[0, 0], speed)
        self.addCleanup(os.chdir, os.getcwd())
        for speed in (4, 5):
            self.write_file(f"member [{speed}]/a.zarr", [0, 1], np.full((2, 5, 7), float(speed)))
            os.chdir(self.directory / f"member [{speed}]")
            self.runtime.load_forcing("*.zarr", {"u10": self.wind}, self.grid, 0, time_units=UNITS)
            self.assertEqual(self.wind[0, 0], speed)

    def test_a_file_that_is_added_between_two_records_is_used(self) -> None:
        self.write_file("a.zarr", [0, 2, 4])
        np.testing.assert_array_equal(self.load_wind(1), CELLS + 2)
        self.write_file("b.zarr", [1, 3])
        np.testing.assert_array_equal(self.load_wind(1), CELLS + 1)

    def test_real_limits_of_packed_integers_apply_only_where_their_meaning_is_evident(self) -> None:
        def write_packed(**attributes: object) -> None:
            stored = np.full((1, 5, 7), -20000, "i2")  # 2.5 when unpacked.
            stored[0, 0, 0] = 32767
            attributes.update(scale_factor=0.01, add_offset=202.5)
            xarray.Dataset({"u10": (("time", "y", "x"), stored, attributes)},
                           {"time": ("time", [0], {"units": UNITS})}).to_zarr(self.directory / "a.zarr", mode="w")

        for attributes in ({"valid_range": [-32766.0, 32766.0]}, {"valid_max": 99.5}, {"valid_range": [-30000, 30000]},
                           {"valid_range": [-125.0, 160.0], "actual_range": [-40.0, 50.0]}):
            write_packed(**attributes)
            np.testing.assert_allclose(self.load_wind(0)[0, :2], [np.nan, 2.5], err_msg=str(attributes))
        write_packed(valid_range=[-125.0, 160.0])
        self.assert_refused("may limit its packed or its unpacked values", 0)

    def test_a_longer_interval_is_a_gap_unless_it_repeats(self) -> None:
        self.write_file("a.zarr", [0, 1, 2, 3, 4, 5, 8, 11, 14])
        np.testing.assert_array_equal(self.load_wind(12.5), CELLS + (121 + 196) / 2)
        self.assert_refused("is in a gap", 6, max_interval=3600)
        self.write_file("a.zarr", [0, 1, 2, 3, 4, 5, 8, 11, 12])
        self.assert_refused("is in a gap", 6)

    def test_a_rounding_error_of_the_model_time_stays_inside_the_records(self) -> None:
        self.write_file("a.zarr", [0, 1])
        np.testing.assert_array_equal(self.load_wind(1 + 1e-12), compute_wind(1))
        self.assert_refused("is outside the records", 1.0001)

    @unittest.skipUnless(HAS_NETCDF4, "needs netCDF4")
    def test_files_with_other_coordinates_are_refused(self) -> None:
        def write_grid(name: str, hour: int, **coordinates: object) -> None:
            time = ("time", [hour], {"units": "hours since 2024-03-01"})
            xarray.Dataset({"u10": (("time", "y", "x"), compute_wind([hour]))},
                           {"time": time, **coordinates}).to_netcdf(self.directory / name)

        east = {"units": "degrees_east"}
        longitudes = np.arange(-0.3, 0.35, 0.1)
        for first, second, message in (
                ({"x": ("x", longitudes, east)}, {"x": ("x", np.float32(longitudes % 360), east)}, ""),
                ({"x": ("x", longitudes, east)}, {"x": ("x", longitudes + 0.01, east)}, 'coordinate "x" = -0.29'),
                ({"x": ("x", longitudes, {"units": "km"})}, {"x": ("x", longitudes, {"units": "m"})}, '"x" in "m"'),
                ({"x": np.arange(7) + 90_000_000}, {"x": np.arange(7) + 90_000_001}, 'coordinate "x" = 90000001'),
                ({"y": list("abcde")}, {"y": list("abcde")}, ""),
                ({"y": list("abcde")}, {"y": list("bacde")}, 'labels of "y"'),
                ({"lon": (("y", "x"), CELLS)}, {"lon": (("y", "x"), CELLS + 1)}, 'coordinate "lon" = 1'),
                ({"lon": (("y", "x"), CELLS / 7)}, {"lon": (("y", "x"), np.float32(CELLS / 7))}, ""),
                ({"lon": (("y", "x"), CELLS)}, {"lon": (("y", "x"), CELLS + (CELLS == 9) / 2)}, '"lon" = 9.5'),
                ({"y": list("abcde")}, {"y": np.arange(5)}, '"y" as numbers')):
            with self.subTest(message):
                write_grid("a.nc", 0, **first)
                write_grid("b.nc", 1, **second)
                if message:
                    self.assert_refused(f"b.nc.*{message}.*a.nc", 0)
                else:
                    np.testing.assert_array_equal(self.load_wind(1), compute_wind(1))

    def test_labels_of_stores_are_compared_or_refused(self) -> None:
        def write_labels(name: str, hour: int, labels: str, compressor: object) -> None:
            time = ("time", [hour], {"units": "hours since 2024-03-01"})
            dataset = xarray.Dataset({"u10": (("time", "y", "x"), compute_wind([hour]))},
                                     {"time": time, "y": list(labels)})
            encoding = {"compressors" if FORMAT else "compressor": compressor}
            dataset.to_zarr(self.directory / name, mode="w", encoding={"y": encoding}, **FORMAT)

        write_labels("a.zarr", 0, "abcde", numcodecs.GZip())
        write_labels("b.zarr", 1, "abcde", numcodecs.GZip())
        with open(self.directory / "b.zarr/y/0", "r+b") as chunk:
            chunk.seek(4)
            chunk.write(b"time")
        np.testing.assert_array_equal(self.load_wind(1), compute_wind(1))
        self.start_runtime()
        write_labels("b.zarr", 1, "bacde", numcodecs.GZip())
        self.assert_refused('b.zarr.*labels of "y"', 0)
        write_labels("b.zarr", 1, "bacde", None)
        self.assert_refused("b.zarr.*cannot be compared", 0)
