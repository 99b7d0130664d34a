"""A field is read and written as a NumPy array of its shape is."""

import unittest

import numpy as np
import reprise

KEYS = [..., 1, -1, slice(1, 3), slice(None, None, -1), slice(2, 2), slice(1, 100, 2), np.int64(2), (), (None, 1),
        (..., -2), (1, 2), (slice(3, 0, -2), ..., slice(1, None)), (-1, None, slice(None, None, 3)), (0, 1, 2)]


def assign_point(tile: reprise.Write, point: reprise.PointIndex):
    tile[:] = point


class ArrayTest(unittest.TestCase):
    def setUp(self):
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)

    def create_grid(self, shape, stencil="box"):
        return self.runtime.create_grid([reprise.GridAxis(length, 2, 1) for length in shape], stencil)

    def test_indexing_agrees_with_numpy(self):
        runtime, generator = self.runtime, np.random.default_rng(47)
        for tiles, dtype, shape in [(runtime.create_partition(11, 3), "f8", (11,)),
                                    (runtime.create_partition(5, 2), ("i4", 3), (5, 3)),
                                    (self.create_grid((5, 7)), "f4", (5, 7)),
                                    (self.create_grid((5, 7), "local"), ("f8", 3), (5, 7, 3)),
                                    (self.create_grid((4, 5, 6)), "i8", (4, 5, 6))]:
            field = runtime.create_field("field", tiles, dtype)
            expected = np.zeros(shape, np.dtype(dtype).base)
            self.assertEqual((field.shape, field.ndim, field.size, len(field)),
                             (shape, expected.ndim, expected.size, len(expected)))
            for key in KEYS:
                with self.subTest(shape=shape, key=key):
                    try:
                        values = generator.integers(1, 1000, np.shape(expected[key]))
                    except IndexError:
                        self.assertRaises(IndexError, field.__getitem__, key)
                        continue
                    field[key] = expected[key] = values
                    field[key] += 1
                    expected[key] += 1
                    self.assertEqual(np.shape(field[key]), values.shape)
                    np.testing.assert_array_equal(field[key], expected[key])
                    np.testing.assert_array_equal(np.asarray(field), expected)
            self.assertEqual(np.asarray(field).dtype, expected.dtype)
            self.assertEqual(np.sum(field), expected.sum())
            np.testing.assert_array_equal(list(field), expected)

    def test_a_grid_has_its_own_order_and_read_keeps_that_of_the_tiles(self):
        grid = self.create_grid((2, 4))
        field = self.runtime.create_field("field", grid)
        self.runtime.launch_index(assign_point, 4, field[grid.interiors])
        self.assertEqual(np.asarray(self.runtime.find_field("field")).tolist(), [[0, 0, 1, 1], [2, 2, 3, 3]])
        field[:] = np.arange(8).reshape(2, 4)
        grid = self.runtime.create_grid([reprise.GridAxis(2), reprise.GridAxis(4, 2)])
        copy = self.runtime.create_field("copy", grid)
        copy[:] = field
        self.assertEqual(self.runtime.read(copy[grid.whole]).tolist(), [0, 1, 4, 5, 2, 3, 6, 7])

    def test_values_are_broadcast_and_converted_as_write_does(self):
        field = self.runtime.create_field("field", self.create_grid((2, 4)), "f4")
        field[:] = np.ma.masked_equal([1, 2, -9, 4], -9)
        field[1, :2] = 7
        np.testing.assert_array_equal(field[...], [[1, 2, np.nan, 4], [7, 7, np.nan, 4]])
        with self.assertRaisesRegex(ValueError, "cannot be represented"):
            field[0] = 1e300
        with self.assertRaisesRegex(ValueError, "broadcast"):
            field[:] = np.zeros((4, 2))
        dtype = np.dtype([("code", "i1"), ("depth", "f8")], align=True)
        stations = self.runtime.create_field("stations", self.runtime.create_partition(3, 2), dtype)
        stations[1:] = (4, 2.5)
        self.assertEqual(stations[:].tolist(), [(0, 0), (4, 2.5), (4, 2.5)])
        self.assertEqual(np.asarray(stations).view("u1").reshape(3, 16)[:, 1:8].any(), False)

    def test_what_has_no_values_is_refused(self):
        tiles = self.runtime.create_partition(4, 2)
        field = self.runtime.create_field("field", tiles)
        for key in ([0, 1], np.ones(4, bool), 1.0, True):
            with self.subTest(key), self.assertRaisesRegex(TypeError, "integers and slices"):
                field[key]
        with self.assertRaisesRegex(TypeError, "Runtime.write"):
            field[tiles.whole] = 1
        with self.assertRaisesRegex(TypeError, "Runtime.read"):
            np.asarray(field[tiles.whole])
        with self.assertRaisesRegex(TypeError, "wait for it"):
            np.asarray(self.runtime.request_checkpoint())
        self.runtime.destroy(field)
        with self.assertRaisesRegex(reprise.Error, "array_test.py.*destroyed"):
            np.asarray(field)
