"""Runtime.write stores the values that it is given, or refuses them."""

import collections
import datetime
import itertools
import unittest

import numpy as np
import pandas as pd
import reprise

INTEGER_DTYPES = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"]
DATE = np.dtype("M8[ns]")
STATION = np.dtype([("code", "i2"), ("position", "f4", 2), ("name", "S4")], align=True)


def return_large_count() -> np.int32:
    return 2**31


def return_date() -> DATE:
    return "2020-01-02"


class Variable:
    """Converts itself to a masked array, as a netCDF4.Variable does."""

    def __len__(self):
        return 2

    def __array__(self, dtype=None, copy=None):
        return np.ma.masked_equal([12.5, -9999], -9999)


class WriteTest(unittest.TestCase):
    def setUp(self):
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)

    def write_and_read(self, values, dtype):
        tiles = self.runtime.create_partition(len(values), 1)
        access = self.runtime.create_field("field", tiles, dtype)[tiles.whole]
        self.runtime.write(access, values)
        return self.runtime.read(access)

    def test_integers_are_stored_exactly_if_they_are_in_range(self):
        for source, target in itertools.product(INTEGER_DTYPES, repeat=2):
            for value in (np.iinfo(source).min, 100, np.iinfo(source).max):
                values = np.array([1, value], source)
                if np.iinfo(target).min <= value <= np.iinfo(target).max:
                    self.assertEqual(self.write_and_read(values, target).tolist(), [1, value])
                else:
                    with self.assertRaisesRegex(ValueError, f"{value} at index 1 .* {np.dtype(target)}"):
                        self.write_and_read(values, target)

    def test_other_changes_of_a_value_are_refused(self):
        for values, dtype in [([1e300], "f4"), ([70000], "f2"), ([1e300j], "c8"), ([2**24 + 1], "f4"),
                              ([2**53 + 1], "f8"), ([2], "?"), ([b"abcde"], "S4"), (["abc"], "U2"), ([0.5], "m8[s]"),
                              (np.array([1500], "M8[ms]"), "M8[s]"), ([(40000, (0, 0), b"")], STATION)]:
            with self.subTest(values), self.assertRaisesRegex(ValueError, "cannot be represented"):
                self.write_and_read(values, dtype)

    def test_floats_are_rounded_in_any_error_state(self):
        with np.errstate(all="raise"):
            actual = self.write_and_read([0.1, 1e-300, np.nan, -np.inf], "f4")
        np.testing.assert_array_equal(actual, np.array([0.1, 0, np.nan, -np.inf], "f4"))

    def test_masked_values_become_nan_or_are_refused(self):
        masked = np.ma.masked_equal([12.5, 1e300], 1e300)
        for values, dtype, expected in [(masked, "f8", [12.5, np.nan]), (masked, "f4", [12.5, np.nan]),
                                        ([masked], ("f8", 2), [[12.5, np.nan]]), (list(masked), "f8", [12.5, np.nan]),
                                        (np.ma.masked_equal([1, -9], -9), "f4", [1, np.nan]),
                                        (np.ma.masked_equal([1, 2], -9), "i4", [1, 2])]:
            np.testing.assert_array_equal(self.write_and_read(values, dtype), expected)
        with self.assertRaisesRegex(ValueError, "1 values are masked, but int32 has no NaN"):
            self.write_and_read(np.ma.masked_equal([1, -9], -9), "i4")

    def test_members_of_structures_are_matched_by_name(self):
        expected = np.array([(7, (1, 2), b"pier")], STATION)
        reordered = np.array([(b"pier", 7, (1, 2))], [("name", "S8"), ("code", "i8"), ("position", "f8", 2)])
        for values in (expected, reordered, [(7, (1, 2), "pier")], [expected[0]]):
            np.testing.assert_array_equal(self.write_and_read(values, STATION), expected)

    def test_a_mask_is_kept_whatever_object_holds_it(self):
        np.testing.assert_array_equal(self.write_and_read(Variable(), "f4"), [12.5, np.nan])
        for values in ([Variable()], collections.deque([Variable()]), [collections.deque([12.5, np.ma.masked])]):
            np.testing.assert_array_equal(self.write_and_read(values, ("f8", 2)), [[12.5, np.nan]])
        records = np.ma.array([(1, 2)], mask=[(False, True)], dtype=[("a", "f8"), ("b", "f8")])
        for values in (records, list(records), [(1, np.ma.masked)]):
            np.testing.assert_array_equal(self.write_and_read(values, records.dtype).view("f8"), [1, np.nan])

    def test_an_integer_in_a_list_of_floats_is_exact_or_refused(self):
        self.assertEqual(self.write_and_read([2**60, 0.5, 1e300], "f8").tolist(), [2**60, 0.5, 1e300])
        for values, dtype in [([2**53 + 1, 0.5], "f8"), ([0.5, 2**24 + 1], "f4"), ([2**63 + 1, -1], "f8"),
                              ([np.int64(2**53 + 1), 0.5], "f8"), ([70000, 0.5], "f2")]:
            with self.subTest(values), self.assertRaisesRegex(ValueError, "cannot be represented"):
                self.write_and_read(values, dtype)

    def test_dates_and_durations_are_exact_or_refused(self):
        noon = datetime.datetime(2020, 1, 2, 12, 30)
        for value in (noon, pd.Timestamp(noon), "2020-01-02T12:30:00.000", b"2020-01-02T12:30", np.datetime64(noon)):
            for dtype in ("M8[m]", "M8[ns]"):
                expected = np.array([noon, "NaT", "NaT"], dtype)
                np.testing.assert_array_equal(self.write_and_read([value, None, pd.NaT], dtype), expected)
            with self.subTest(value), self.assertRaisesRegex(ValueError, "cannot be represented"):
                self.write_and_read([value], "M8[h]")
        mixed = [np.datetime64("2300-01-01"), np.datetime64(10**9, "ns"), "2300-01-01T00:00:00.000000000"]
        expected = np.array(["2300-01-01", "1970-01-01T00:00:01", "2300-01-01"], "M8[s]")
        np.testing.assert_array_equal(self.write_and_read(mixed[:2], "M8[s]"), expected[:2])
        np.testing.assert_array_equal(self.write_and_read(mixed, "M8[s]"), expected)
        self.assertEqual(self.write_and_read([datetime.timedelta(hours=-2), 5], "m8[m]").view("i8").tolist(), [-120, 5])
        for values, dtype in [(np.array(["2300-01-01"], "M8[D]"), "M8[ns]"), (mixed[:2], "M8[ns]"),
                              ([datetime.date(2300, 1, 1)], "M8[ns]"), (["2300-01-01T00:00:00.000000001"], "M8[ns]"),
                              ([pd.Timestamp(1)], "M8[us]"), ([pd.Timedelta(1)], "m8[us]"),
                              ([datetime.timedelta(minutes=90)], "m8[h]"), (np.array([400], "m8[Y]"), "m8[D]"),
                              (np.array([10**6], "m8[D]"), "m8[ns]"), (np.array([2**63], "u8"), "m8[s]")]:
            with self.subTest(values), self.assertRaisesRegex(ValueError, "cannot be represented"):
                self.write_and_read(values, dtype)
        for values, dtype in [(np.array([1], "m8[h]"), "M8[s]"), (np.array([1], "M8[h]"), "m8[s]")]:
            with self.subTest(values), self.assertRaisesRegex(TypeError, "cannot be converted"):
                self.write_and_read(values, dtype)

    def test_a_result_in_nanoseconds_stays_a_date(self):
        self.assertEqual(self.runtime.wait(self.runtime.launch(return_date)), np.datetime64("2020-01-02"))

    def test_records_are_matched_by_name_whatever_object_holds_them(self):
        dtype = np.dtype([("x", "f8"), ("y", "f8")])
        records = np.array([(2, 1), (4, 3)], [("y", "f8"), ("x", "f8")])
        point_type = collections.namedtuple("Point", "y x")
        for values in (list(records), pd.DataFrame(records), [point_type(2, 1), point_type(4, 3)]):
            self.assertEqual(self.write_and_read(values, dtype).tolist(), [(1, 2), (3, 4)])
        for values in ([[1, 2]], np.ones((1, 2)), [1, 2]):
            with self.subTest(values), self.assertRaisesRegex(TypeError, "is not a record"):
                self.write_and_read(values, dtype)
        stations = self.write_and_read([(1, 5, "a"), (2, 6, "b")], STATION)
        self.assertEqual(stations["position"].tolist(), [[5, 5], [6, 6]])

    def test_an_array_for_a_grid_needs_the_shape_of_its_box(self):
        runtime = self.runtime
        grid = runtime.create_grid([reprise.GridAxis(4, 2), reprise.GridAxis(6, 2), reprise.GridAxis(10, 2)])
        field, values = runtime.create_field("field", grid), np.arange(30.0)
        for subset in (runtime.create_box(grid, (1, 2, 3), (3, 5, 8)), grid[5]):
            for shape in [(2, 3, 5), (30,), (6, 5), (1, 2, 15)]:
                runtime.write(field[subset], values.reshape(shape))
            for shape in [(3, 5, 2), (5, 3, 2), (5, 6)]:
                with self.assertRaisesRegex(ValueError, r"but the subset has the shape \(2, 3, 5\)"):
                    runtime.write(field[subset], np.zeros(shape))
            np.testing.assert_array_equal(runtime.read(field[subset]), values)
        with self.assertRaisesRegex(ValueError, "see create_box"):
            runtime.write(field[grid.whole], np.zeros((4, 6, 10)))

    def test_a_result_out_of_range_ends_the_run(self):
        with self.assertRaisesRegex(reprise.Error, "2147483648 .* as int32"), self.runtime:
            self.runtime.wait(self.runtime.launch(return_large_count))
