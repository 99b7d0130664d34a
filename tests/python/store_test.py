"""Stores that pass between the module, zarr and xarray."""

import json
import tempfile
import unittest
from fractions import Fraction
from pathlib import Path

import numpy as np
import reprise
import xarray
import zarr

FORMAT = {} if zarr.__version__.startswith("2.") else {"zarr_format": 2}
DTYPES = "? i1 u1 i2 u2 i4 u4 i8 u8 f2 f4 f8 c8 c16".split()


class StoreTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "state.zarr")
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)
        self.tiles = self.runtime.create_partition(4, 2)

    def save_array(self, values, **attributes):
        field = self.runtime.create_field("saved", self.tiles, values.dtype)
        self.runtime.write(field[self.tiles.whole], values)
        self.runtime.save_fields(self.path, {"level": reprise.StoredField(field, attributes=attributes)})
        self.assertEqual(self.runtime.find_field("saved").dtype, values.dtype)
        self.runtime.destroy(field)

    def load_array(self, dtype, name="level", **attributes):
        field = self.runtime.create_field("loaded", self.tiles, dtype)
        self.runtime.load_fields(self.path, {name: reprise.StoredField(field, attributes=attributes)})
        return self.runtime.read(field[self.tiles.whole])

    def create_array(self, name="level", **options):
        zarr.open_group(str(self.path), mode="a", **FORMAT)
        return zarr.open_array(str(self.path / name), mode="w", shape=(4,), chunks=(2,), **options, **FORMAT)

    def write_dataset(self, values, **encoding):
        xarray.Dataset({"level": ("cell", values)}).to_zarr(self.path, mode="w", encoding={"level": encoding}, **FORMAT)

    def test_stores_go_to_xarray_and_back(self):
        field = self.runtime.create_field("field", self.tiles)
        xarray.Dataset({"depth": ("x", np.arange(4.0))}, attrs={"step": 3}).to_zarr(self.path, **FORMAT)
        self.assertEqual(self.runtime.load_fields(self.path, {"depth": field}), {"step": 3})
        stored = reprise.StoredField(field, ["cell"], attributes={"units": "m"})
        self.runtime.save_fields(self.path, {"height": stored}, {"time": np.float32(1.5)})
        self.runtime.finish()
        expected = xarray.Dataset({"height": ("cell", np.arange(4.0), {"units": "m"})}, attrs={"time": 1.5})
        xarray.testing.assert_identical(xarray.open_zarr(self.path, chunks=None), expected)

    def test_attributes_are_exact_or_refused(self):
        fields = {"level": self.runtime.create_field("field", self.tiles)}
        for value in (np.array(2.75), np.array([2.75]), xarray.DataArray(2.75), np.longdouble(2.75), Fraction(11, 4)):
            self.runtime.save_fields(self.path, fields, {"time": value})
            self.assertEqual(self.runtime.load_fields(self.path, fields), {"time": 2.75})
        for value in (2**64 - 59, np.uint64(2**64 - 59), np.datetime64(1, "ns"), np.ones(2), np.ma.masked, 1j):
            with self.subTest(value), self.assertRaisesRegex((TypeError, ValueError), "the attribute time"):
                self.runtime.save_fields(self.path, fields, {"time": value})
        (self.path / ".zattrs").write_text(json.dumps({"seed": 2**64 - 59}))
        self.assertEqual(self.runtime.load_fields(self.path, fields), {"seed": str(2**64 - 59)})

    def test_each_dtype_is_saved_with_its_type_and_fill_value(self):
        for dtype in DTYPES:
            values = np.array([-100, 0, 1, 7]).astype(dtype)
            self.save_array(values, _FillValue=1.0)
            np.testing.assert_array_equal(self.load_array(dtype), values)
            array = zarr.open_group(str(self.path), mode="r")["level"]
            self.assertEqual((array.dtype, array.fill_value, array[:].tolist()), (values.dtype, 1, values.tolist()))
            fill_value = json.loads((self.path / "level/.zarray").read_text())["fill_value"]
            self.assertIs(type(fill_value), {"b": bool, "f": float, "c": list}.get(values.dtype.kind, int))

    def test_big_endian_numbers_keep_their_type(self):
        for dtype in (">f4", ">i2", ">c16"):
            values, field = np.array([-100, 0, 1, 7], dtype), self.runtime.create_field("saved", self.tiles, dtype)
            self.runtime.write(field[self.tiles.whole], values)
            self.runtime.save_fields(self.path, {"level": reprise.StoredField(field, attributes={"_FillValue": -999})})
            np.testing.assert_array_equal(self.load_array(dtype), values)
            np.testing.assert_array_equal(zarr.open_group(str(self.path), mode="r")["level"][:], values)
            with self.assertRaisesRegex(reprise.Error, f"has the type {dtype}"):
                self.load_array(dtype[1:])
            self.create_array(dtype=dtype, fill_value=5)[:2] = 1
            self.assertEqual(self.load_array(dtype).tolist(), [1, 1, 5, 5])

    def test_a_fill_value_outside_the_dtype_is_refused(self):
        for dtype, value in [("i4", np.nan), ("i8", 0.5), ("i8", 2.0**63), ("u1", -1), ("i1", 128), ("?", 2),
                             ("f4", 1e300), ("f2", 65520), ("f8", "none")]:
            field = self.runtime.create_field("field", self.tiles, dtype)
            stored = reprise.StoredField(field, attributes={"_FillValue": value})
            with self.subTest(dtype), self.assertRaisesRegex(reprise.Error, 'save_fields.*_FillValue of "level"'):
                self.runtime.save_fields(self.path, {"level": stored})

    def test_an_omitted_chunk_reads_as_in_zarr(self):
        cases = [(dtype, value) for dtype in DTYPES for value in (None, 1)]
        cases += [("i1", -128), ("u8", 2**64 - 1), ("f2", -999.9), ("f2", 1e-7), ("f2", np.nan), ("f4", -np.inf),
                  ("c8", 1 - 2j)]
        for dtype, fill_value in cases:
            array = self.create_array(dtype=dtype, fill_value=fill_value)
            array[:2] = 1
            expected = np.array([1, 1, fill_value or 0, fill_value or 0], dtype)
            np.testing.assert_array_equal(self.load_array(dtype), expected, f"{dtype} {fill_value}")

    def test_chunks_under_another_key_layout_are_not_taken_for_omitted_ones(self):
        zarr.open_group(str(self.path), mode="a", **FORMAT)
        for separator, key in [(".", "1/0"), (".", "c/1/0"), (".", "c.1.0"), (".", "1"), (".", "1.0.gz"), ("/", "1.0")]:
            zarr.open_array(str(self.path / "level"), mode="w", shape=(2, 2), chunks=(1, 2), dtype="f8", fill_value=7,
                            dimension_separator=separator, **FORMAT)[:] = 1
            chunk, misplaced_chunk = self.path / f"level/1{separator}0", self.path / "level" / key
            misplaced_chunk.parent.mkdir(parents=True, exist_ok=True)
            misplaced_chunk.write_bytes(chunk.read_bytes())
            self.assertEqual(self.load_array(float).tolist(), [1, 1, 1, 1])
            chunk.unlink()
            with self.subTest(key), self.assertRaisesRegex(reprise.Error, f"level/{key}, .* another key layout"):
                self.load_array(float)
            misplaced_chunk.rename(self.path / "level/README")
            self.assertEqual(self.load_array(float).tolist(), [1, 1, 7, 7])

    def test_a_saved_store_needs_every_chunk_despite_its_fill_value(self):
        self.save_array(np.zeros(4), _FillValue=-9999)
        self.load_array(float)
        (self.path / "level/0").unlink()
        with self.assertRaisesRegex(reprise.Error, "level/0 is missing"), self.runtime:
            self.load_array(float)

    def test_packed_values_need_a_field_with_the_same_packing(self):
        self.write_dataset(np.arange(4.0), dtype="i2", scale_factor=np.float32(0.1), _FillValue=-999)
        self.assertEqual(self.load_array("i2", scale_factor=0.1).tolist(), [0, 10, 20, 30])
        with self.assertRaisesRegex(reprise.Error, "no attribute add_offset, but the field has 273"):
            self.load_array("i2", scale_factor=0.1, add_offset=273)
        for attributes in [{}, {"scale_factor": 0.01}]:
            with self.assertRaisesRegex(reprise.Error, "scale_factor = 0.1"):
                self.load_array("i2", **attributes)

    def test_a_signed_type_that_is_marked_as_unsigned_needs_an_unsigned_field(self):
        array = self.create_array(dtype="i2")
        array[:] = [-1, 0, 1, 2]
        array.attrs["_Unsigned"] = "true"
        self.assertEqual(self.load_array("u2").tolist(), [65535, 0, 1, 2])
        with self.assertRaisesRegex(reprise.Error, "has the type <u2"):
            self.load_array("i2")

    def test_encoded_missing_values_become_nan_or_the_fill_value_of_the_field(self):
        values = np.array([0, np.nan, 1, 2], "f4")
        for encoding in [{}, {"_FillValue": 9.96921e36}, {"_FillValue": None, "missing_value": -999.0}]:
            self.write_dataset(values, **encoding)
            np.testing.assert_array_equal(self.load_array("f4"), values)
            self.assertEqual(self.load_array("f4", _FillValue=-999).tolist(), [0, -999, 1, 2])
        self.write_dataset(values, _FillValue=-32767, dtype="i2")
        self.assertEqual(self.load_array("i2").tolist(), [0, -32767, 1, 2])
        self.assertEqual(self.load_array("i2", _FillValue=-1).tolist(), [0, -1, 1, 2])

    def test_small_types_are_not_reinterpreted(self):
        self.write_dataset(np.array([True, False, False, True]))
        self.assertEqual(self.load_array(bool).tolist(), [True, False, False, True])
        for stored, loaded in [("i1", "u1"), ("u1", "i1"), ("u1", "?"), ("i2", "u2"), ("f2", "i2")]:
            self.create_array(dtype=stored)
            with self.subTest(stored), self.assertRaisesRegex(reprise.Error, "has the type"):
                self.load_array(loaded)

    def test_a_defective_array_is_reported_only_when_it_is_loaded(self):
        self.create_array(dtype="i4")[:] = 5
        self.create_array("other", dtype="i4")
        path = self.path / "other/.zarray"
        for text, message in [(json.dumps(json.loads(path.read_text()) | {"fill_value": "NaN"}), "fill_value"),
                              ("{}", "malformed"), ("[", "malformed")]:
            path.write_text(text)
            self.assertEqual(self.load_array("i4").tolist(), [5] * 4)
            with self.assertRaisesRegex(reprise.Error, f'"other" has .*{message}'):
                self.load_array("i4", "other")
