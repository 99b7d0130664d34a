"""A store loads as xarray decodes it, or is refused: attributes, the layout of metadata, links and nccopy."""

import json
import random
import shutil
import subprocess
import tempfile
import unittest
import warnings
from pathlib import Path

import numpy as np
import reprise
import xarray
import zarr

FORMAT = {} if zarr.__version__.startswith("2.") else {"zarr_format": 2}
# Each floating-point type represents these exactly, so all versions of xarray and NumPy compare them alike.
MARKERS = [0, 1, -1, -128, 127, 255, -999, 0.5]


class StoreDecodingTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        self.path = self.directory / "input.zarr"
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)

    def load_array(self, dtype=float, size=4, name="level", **attributes):
        tiles = self.runtime.create_partition(size, 2)
        field = self.runtime.create_field("loaded", tiles, dtype)
        self.runtime.load_fields(self.path, {name: reprise.StoredField(field, attributes=attributes)})
        return self.runtime.read(field[tiles.whole])

    def write_array(self, values, fill_value=None, chunks=(2,), separator=".", **attributes):
        zarr.open_group(str(self.path), mode="w", **FORMAT)
        array = zarr.open_array(str(self.path / "level"), mode="w", shape=values.shape, chunks=chunks,
                                dtype=values.dtype, fill_value=fill_value, dimension_separator=separator,
                                **FORMAT, **({"config": {"write_empty_chunks": True}} if FORMAT else {}))
        array[:] = values
        array.attrs.update({**attributes, "_ARRAY_DIMENSIONS": ["y", "x"][-values.ndim:]})

    def reformat_documents(self, pattern, **options):
        for path in self.path.rglob(pattern):
            path.write_text(json.dumps(json.loads(path.read_text()), **options) + "\n")

    def assert_refused(self, message, *arguments):
        with self.assertRaisesRegex(reprise.Error, message):
            self.load_array(*arguments)

    def test_random_attributes_decode_as_in_xarray(self):
        generator = random.Random(1)
        for _ in range(300):
            dtype = np.dtype(generator.choice("i1 u1 i2 u2 i4 u4 f2 f4 f8 >f4 >f8".split()))
            is_float = dtype.kind == "f"
            values = np.array(MARKERS + [-0.0, np.nan]).astype(dtype) if is_float else (
                np.array(MARKERS + [2, 3]).astype("i8").astype(dtype))
            fill_value = generator.choice([None, generator.choice(values.tolist())])
            options = {"missing_value": [generator.choice(MARKERS), generator.sample(MARKERS, 2)],
                       "_FillValue": [generator.choice(values.tolist())], "_Unsigned": ["true", "false"],
                       "scale_factor": [0.25], "add_offset": [-8.0]}
            attributes = {name: generator.choice(choices) for name, choices in options.items()
                          if generator.random() < 0.4}
            with self.subTest(dtype=dtype, fill_value=fill_value, **attributes), warnings.catch_warnings():
                warnings.simplefilter("ignore")
                self.write_array(values, fill_value, **attributes)
                try:
                    expected = xarray.open_zarr(self.path, chunks=None, consolidated=False)["level"].values
                except OverflowError:  # Current xarray cannot make a large unsigned _FillValue signed.
                    self.assertEqual(attributes["_Unsigned"], "false")
                    continue
                packing = {name: attributes[name] for name in ("scale_factor", "add_offset") if name in attributes}
                if not is_float and "_Unsigned" in attributes:
                    dtype = np.dtype(f"{'u' if attributes['_Unsigned'] == 'true' else 'i'}{dtype.itemsize}")
                if packing:
                    self.assert_refused("packed values", dtype, len(values))
                loaded = self.load_array(dtype, len(values), **packing, **({} if is_float else {"_FillValue": 77}))
                actual = np.where(loaded == 77, np.nan, loaded).astype(expected.dtype) if (
                    expected.dtype.kind == "f") else loaded
                if packing:
                    actual = actual * packing.get("scale_factor", 1) + packing.get("add_offset", -0.0)
                self.assertEqual(actual.astype(expected.dtype).tobytes(), expected.tobytes(), f"{actual} {expected}")

    def test_a_missing_value_is_rounded_to_the_type_of_the_array(self):
        self.write_array(np.array([1e20, 1, 2, 3], "f4"), missing_value=1e20)
        np.testing.assert_array_equal(self.load_array("f4"), [np.nan, 1, 2, 3])

    def test_an_attribute_that_is_not_understood_is_refused(self):
        for name, value in [("_Unsigned", "True"), ("_Unsigned", True), ("missing_value", "-999"),
                            ("missing_value", [[1]]), ("_FillValue", "none")]:
            self.write_array(np.arange(4, dtype="i2"), **{name: value})
            self.assert_refused(name, "i2")

    def test_the_layout_of_json_never_changes_a_value(self):
        values = np.array([1, np.nan, 3, 4])
        for chunks, pattern, options in [((2,), ".z*", {"indent": 2, "sort_keys": True}), ((2,), ".z*", {}),
                                         ((4,), ".zarray", {"indent": 2, "sort_keys": True})]:
            encoding = {"_FillValue": -9999.0, "chunks": chunks, "compressors" if FORMAT else "compressor": None}
            xarray.Dataset({"level": ("x", values)}).to_zarr(self.path, mode="w", encoding={"level": encoding},
                                                             **FORMAT)
            np.testing.assert_array_equal(self.load_array(), values)
            self.reformat_documents(pattern, **options)
            if chunks == (4,) and not FORMAT:  # save_fields writes the same metadata.
                self.assert_refused("reformatted")
            else:
                np.testing.assert_array_equal(self.load_array(), values)

    def test_a_reformatted_store_of_save_fields_is_exact_or_refused(self):
        field = self.runtime.create_field("saved", self.runtime.create_partition(4, 2))
        self.runtime.save_fields(self.path, {"level": reprise.StoredField(field, attributes={"_FillValue": 5.0}),
                                             "plain": field})
        self.assertEqual(self.load_array().tolist(), [0] * 4)
        self.reformat_documents(".z*")
        self.assertEqual(self.load_array(name="plain").tolist(), [0] * 4)
        self.assertEqual(self.load_array(_FillValue=5.0)[0], 0)
        self.assert_refused("reformatted")

    def test_stale_consolidated_metadata_is_ignored(self):
        self.write_array(np.arange(4.0), missing_value=1.0)
        zarr.consolidate_metadata(str(self.path))
        (self.path / "level/.zattrs").write_text('{"missing_value": 2.0}')
        np.testing.assert_array_equal(self.load_array(), [0, 1, np.nan, 3])
        (self.path / "level/.zattrs").unlink()
        self.assert_refused("level/.zattrs is missing")

    def test_metadata_of_both_formats_is_refused(self):
        for name in ("zarr.json", "level/zarr.json"):
            self.write_array(np.arange(4.0))
            (self.path / name).write_text('{"zarr_format": 3}')
            self.assert_refused("version 3")

    def test_a_link_is_followed_or_refused(self):
        for name in (".zattrs", "level", "level/.zarray", "level/.zattrs", "level/1", "level/1/0"):
            self.write_array(np.arange(1.0, 5).reshape(2, 2), chunks=(1, 2), separator="/", missing_value=1.0)
            link, target = self.path / name, self.directory / "target"
            (self.path / ".zattrs").write_text("{}")
            link.rename(target)
            link.symlink_to(target)
            np.testing.assert_array_equal(self.load_array(), [np.nan, 2, 3, 4])
            shutil.rmtree(target) if target.is_dir() else target.unlink()
            self.assert_refused(f"{name} is a link to")
            target.symlink_to(link)
            self.assert_refused("Too many levels of symbolic links")
            target.unlink()
            link.unlink()

    def test_a_directory_is_not_an_absent_attribute_file(self):
        self.write_array(np.arange(4.0))
        (self.path / "level/.zattrs").unlink()
        (self.path / "level/.zattrs").mkdir()
        self.assert_refused("level/.zattrs")

    @unittest.skipIf(FORMAT, "the environment with zarr 3 has no NetCDF library")
    def test_stores_of_nccopy_load(self):
        arrays = {name: np.arange(4).astype(name) for name in "i1 u1 i2 u2 i4 i8 f4 f8 bool".split()}
        arrays["f4"][1] = np.nan
        xarray.Dataset({name: ("x", values) for name, values in arrays.items()}).to_netcdf(
            self.directory / "input.nc", encoding={"f4": {"_FillValue": -9999.0}})
        for mode in ("zarr", "nczarr"):
            self.path = self.directory / f"{mode}.zarr"
            subprocess.run(["nccopy", self.directory / "input.nc", f"file://{self.path}#mode={mode},file"], check=True)
            for name, values in arrays.items():
                np.testing.assert_array_equal(self.load_array(values.dtype, name=name), values)
