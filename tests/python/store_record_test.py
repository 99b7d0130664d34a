"""load_fields with a record, on stores that xarray writes with a time axis."""

import itertools
import tempfile
import unittest
from pathlib import Path

import numpy as np
import reprise
import xarray
import zarr

FORMAT = {} if zarr.__version__.startswith("2.") else {"zarr_format": 2}
NO_COMPRESSION = {"compressors" if FORMAT else "compressor": None}
WIND = np.arange(7 * 5 * 6.0).reshape(7, 5, 6)


class StoreRecordTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "forcing.zarr")
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)

    def write_dataset(self, wind=WIND, **encoding):
        variables = {"wind": (("time", "y", "x"), wind), "depth": (("y", "x"), wind[0]), "gravity": 9.81}
        dataset = xarray.Dataset(variables, {"time": 3600.0 * np.arange(len(wind))}, {"title": "storm"})
        dataset.to_zarr(self.path, mode="w", encoding={"wind": encoding}, **FORMAT)

    def load_record(self, record, name="wind", size=30, dtype=float, **description):
        tiles = self.runtime.create_partition(size, min(size, 4))
        field = self.runtime.create_field("loaded", tiles, dtype)
        self.runtime.load_fields(self.path, {name: reprise.StoredField(field, **description)}, record=record)
        return self.runtime.read(field[tiles.whole])

    def assert_records_equal(self, expected):
        for record, values in enumerate(expected):
            np.testing.assert_array_equal(self.load_record(record, size=values.size), values.ravel(), str(record))

    def test_each_record_loads_with_any_chunks(self):
        for chunks, compression in itertools.product([(1, 5, 6), (7, 5, 6), (3, 2, 4), (10, 1, 6)],
                                                     [{}, NO_COMPRESSION]):
            with self.subTest(chunks=chunks, compression=compression):
                self.write_dataset(chunks=chunks, **compression)
                self.assert_records_equal(WIND)

    def test_a_record_of_several_pieces_loads_with_the_default_chunks(self):
        wind = np.arange(5 * 300 * 700.0).reshape(5, 300, 700)
        self.write_dataset(wind)
        self.assert_records_equal(wind)

    def test_column_major_chunks_and_nested_keys_load(self):
        zarr.open_group(str(self.path), mode="w", **FORMAT)
        for order, separator in itertools.product("CF", "./"):
            zarr.open_array(str(self.path / "wind"), mode="w", shape=WIND.shape, chunks=(3, 2, 4), dtype="f8",
                            order=order, dimension_separator=separator, **FORMAT)[:] = WIND
            self.assert_records_equal(WIND)

    def test_appended_records_load(self):
        self.write_dataset(WIND[:4], chunks=(3, 5, 6))
        appended = xarray.Dataset({"wind": (("time", "y", "x"), WIND[4:])}, {"time": 3600.0 * np.arange(4, 7)})
        appended.to_zarr(self.path, append_dim="time", **FORMAT)
        self.assert_records_equal(WIND)

    def test_the_time_coordinate_loads_beside_a_field_with_components(self):
        self.write_dataset()
        scalar, rows = self.runtime.create_partition(1, 1), self.runtime.create_partition(5, 2)
        time, wind = self.runtime.create_field("time", scalar), self.runtime.create_field("wind", rows, (float, 6))
        attributes = self.runtime.load_fields(self.path, {"time": time, "wind": wind}, record=np.int32(2))
        self.assertEqual(attributes, {"title": "storm"})
        self.assertEqual(self.runtime.read(time[scalar.whole]).tolist(), [7200])
        np.testing.assert_array_equal(self.runtime.read(wind[rows.whole]), WIND[2])

    def test_missing_values_and_omitted_chunks_become_nan(self):
        self.write_dataset(np.where(WIND % 11 == 0, np.nan, WIND), chunks=(3, 2, 6), _FillValue=-999.0)
        (self.path / "wind/1.1.0").unlink()
        expected = xarray.open_zarr(self.path, chunks=None).wind.values
        self.assertTrue(np.isnan(expected[3:6, 2:4]).all())
        self.assert_records_equal(expected)

    def test_a_chunk_under_another_key_layout_is_not_taken_for_an_omitted_one(self):
        self.write_dataset(chunks=(3, 5, 6))
        (self.path / "wind/1.0.0").rename(self.path / "wind/c.1.0.0")
        with self.assertRaisesRegex(reprise.Error, "wind/c.1.0.0, .* another key layout"):
            self.load_record(4)

    def test_the_chunks_of_other_records_are_neither_read_nor_listed(self):
        self.write_dataset(chunks=(3, 5, 6))
        (self.path / "wind/0.0.0").write_bytes(b"corrupt")
        (self.path / "wind/2.0.0").unlink()
        (self.path / "wind/2.0.0").symlink_to("missing")
        np.testing.assert_array_equal(self.load_record(4), WIND[4].ravel())
        with self.assertRaisesRegex(reprise.Error, "wind/2.0.0 is a link to missing"):
            self.load_record(6)

    def test_an_index_outside_the_data_is_refused(self):
        self.write_dataset(chunks=(4, 5, 6))
        for record in (7, -1, 2**40):
            with self.assertRaisesRegex(reprise.Error, f'"wind" has no record {record} .* "time" has the length 7'):
                self.load_record(record)

    def test_an_array_without_the_record_dimension_is_refused(self):
        self.write_dataset()
        with self.assertRaisesRegex(reprise.Error, '"gravity" has no dimension'):
            self.load_record(0, "gravity", 1)
        with self.assertRaisesRegex(reprise.Error, r'"depth" along its leading dimension "y" has the shape \(6\)'):
            self.load_record(0, "depth")
        with self.assertRaisesRegex(reprise.Error, '"depth" has no record dimension: its leading dimension "y"'):
            self.load_record(0, "depth", 6, dimensions=["y"])
        fields = {name: self.runtime.create_field(name, self.runtime.create_partition(size, 1))
                  for name, size in [("wind", 30), ("depth", 6)]}
        with self.assertRaisesRegex(reprise.Error, '"wind" has the leading dimension "time", but "depth" has "y"'):
            self.runtime.load_fields(self.path, fields, record=0)

    def test_the_other_dimensions_must_match_the_field(self):
        self.write_dataset()
        self.assertEqual(self.load_record(1, dimensions=["y", "x"], shape=[5, 6])[0], 30)
        with self.assertRaisesRegex(reprise.Error, r"has the dimensions \(y, x\), but the field has \(x, y\)"):
            self.load_record(1, dimensions=["x", "y"], shape=[5, 6])
