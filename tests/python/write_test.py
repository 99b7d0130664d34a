"""Runtime.write stores the values that it is given, or refuses them."""

import itertools
import unittest

import numpy as np
import reprise

INTEGER_DTYPES = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8"]
STATION = np.dtype([("code", "i2"), ("position", "f4", 2), ("name", "S4")], align=True)


def return_large_count() -> np.int32:
    return 2**31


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
