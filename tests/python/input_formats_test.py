"""load_fields on the NetCDF files and the stores of format 3 that xarray, zarr and nccopy write."""

import contextlib
import importlib.util
import json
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

needs_zarr_3 = unittest.skipIf(zarr.__version__.startswith("2."), "needs zarr 3")
needs_netcdf4 = unittest.skipUnless(importlib.util.find_spec("netCDF4"), "needs netCDF4")
WIND = np.arange(7 * 5 * 6.0).reshape(7, 5, 6)
WIND[2, 1, 1] = np.nan


class InputFormatsTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "input")
        self.runtime = reprise.Runtime()
        self.addCleanup(self.end_runtime)
        self.dataset = xarray.Dataset(
            {"wind": (("time", "y", "x"), WIND), "count": ("x", np.arange(6, dtype="i4")), "gravity": 9.81,
             "is_wet": ("x", np.arange(6) > 2), "label": ("x", list("abcdef"))},
            attrs={"title": "storm", "level": 2.5})
        warnings.simplefilter("ignore")

    def end_runtime(self):
        with contextlib.suppress(reprise.Error):  # The test has seen it.
            self.runtime.finish()

    def load_array(self, name, size, dtype=float, record=None, **attributes):
        tiles = self.runtime.create_partition(size, min(size, 4))
        field = self.runtime.create_field("loaded", tiles, dtype)
        fields = {name: reprise.StoredField(field, attributes=attributes)}
        self.attributes = self.runtime.load_fields(self.path, fields, record=record)
        return self.runtime.read(field[tiles.whole])

    def assert_wind_loads(self, expected=WIND):
        np.testing.assert_array_equal(self.load_array("wind", expected.size), expected.ravel())
        for record in (0, 2, len(expected) - 1):
            np.testing.assert_array_equal(self.load_array("wind", expected[0].size, record=record),
                                          expected[record].ravel())

    def assert_dataset_loads(self):
        self.assert_wind_loads()
        self.assertEqual(self.load_array("count", 6, "i4").tolist(), list(range(6)))
        self.assertEqual(self.load_array("is_wet", 6, bool).tolist(), [False] * 3 + [True] * 3)
        self.assertEqual(self.load_array("gravity", 1).tolist(), [9.81])
        self.assertEqual((self.attributes["title"], self.attributes["level"]), ("storm", 2.5))
        with self.assertRaisesRegex(reprise.Error, '"label" has .*cannot be loaded'):
            self.load_array("label", 6, "u1")

    @needs_netcdf4
    def test_each_netcdf_format_of_xarray_loads(self):
        for file_format in ("NETCDF4", "NETCDF4_CLASSIC", "NETCDF3_64BIT", "NETCDF3_CLASSIC"):
            for unlimited_dimensions in ([], ["time"]):
                with self.subTest(file_format, unlimited_dimensions=unlimited_dimensions):
                    self.dataset.to_netcdf(self.path, format=file_format, unlimited_dims=unlimited_dimensions)
                    self.assert_dataset_loads()

    @needs_netcdf4
    @unittest.skipUnless(shutil.which("nccopy"), "needs nccopy")
    def test_the_files_of_nccopy_load(self):
        wind = np.arange(5 * 300 * 700.0).reshape(5, 300, 700)
        source = self.path.with_name("source.nc")
        xarray.Dataset({"wind": (("time", "y", "x"), wind)}).to_netcdf(source, format="NETCDF3_64BIT")
        for options in (["-k", "cdf5"], ["-k", "nc4", "-d", "1", "-s", "-c", "time/2,y/128,x/256"]):
            subprocess.run(["nccopy", *options, source, self.path], check=True)
            self.assert_wind_loads(wind)

    @needs_netcdf4
    def test_packed_and_missing_values_decode_as_in_xarray(self):
        packing = {"dtype": "i2", "scale_factor": 0.01, "add_offset": 100.0, "_FillValue": -32767}
        for encoding in (packing, {"_FillValue": -9999.0}, {"_FillValue": None, "missing_value": 1e20}):
            self.dataset.to_netcdf(self.path, encoding={"wind": encoding})
            expected = xarray.load_dataset(self.path).wind.values
            self.assert_wind_loads(expected)
        self.dataset.to_netcdf(self.path, encoding={"wind": packing})
        loaded = self.load_array("wind", 30, "f4", record=2, _FillValue=-1)
        np.testing.assert_allclose(loaded, np.nan_to_num(WIND[2], nan=-1).ravel(), atol=1e-5)

    @needs_netcdf4
    def test_a_truncated_or_foreign_file_is_refused(self):
        for file_format, message in (("NETCDF3_64BIT", "it is truncated"), ("NETCDF4", "netCDF cannot open it")):
            for wind in (WIND, np.zeros((3, 200, 200))):
                xarray.Dataset({"wind": (("time", "y", "x"), wind)}).to_netcdf(self.path, format=file_format)
                self.path.write_bytes(self.path.read_bytes()[:-8])
                with self.assertRaisesRegex(reprise.Error, message):
                    self.load_array("wind", wind.size)
        self.path.write_text("time,wind\n")
        with self.assertRaisesRegex(reprise.Error, "Unknown file format"):
            self.load_array("wind", 1)

    @needs_zarr_3
    def test_the_default_store_of_xarray_loads(self):
        self.dataset.to_zarr(self.path)
        self.assertTrue((self.path / "zarr.json").exists())
        self.assert_dataset_loads()
        for encoding in ({"_FillValue": -9999.0}, {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}):
            self.dataset.to_zarr(self.path, mode="w", encoding={"wind": encoding})
            self.assert_wind_loads()

    def write_array(self, **options):
        zarr.open_group(self.path, mode="w").create_array(
            "wind", shape=WIND.shape, dtype="f8", chunks=(2, 2, 4), fill_value=0, **options)[:] = WIND

    @needs_zarr_3
    def test_codecs_shards_and_key_encodings_load(self):
        codecs = zarr.codecs
        shards = codecs.ShardingCodec(chunk_shape=(1, 2, 2), index_location="start", index_codecs=[codecs.BytesCodec()])
        for options in ({"compressors": None}, {"compressors": codecs.BloscCodec()},
                        {"compressors": [codecs.GzipCodec(), codecs.Crc32cCodec()]},
                        {"filters": codecs.TransposeCodec(order=(2, 1, 0))}, {"shards": (4, 4, 8)},
                        {"serializer": shards, "compressors": None},
                        {"chunk_key_encoding": {"name": "v2", "separator": "."}},
                        {"chunk_key_encoding": {"name": "default", "separator": "."}}):
            with self.subTest(**options):
                self.write_array(**options)
                self.assert_wind_loads()

    @needs_zarr_3
    def test_omitted_chunks_and_shards_read_as_the_fill_value(self):
        array = zarr.open_group(self.path, mode="w").create_array("wind", shape=(8,), dtype="f8", chunks=(2,),
                                                                  shards=(4,), fill_value=5)
        array[2:4] = 1
        self.assertEqual(self.load_array("wind", 8).tolist(), [5, 5, 1, 1, 5, 5, 5, 5])

    @needs_zarr_3
    def test_an_unknown_feature_and_a_damaged_shard_are_refused(self):
        self.write_array(filters=zarr.codecs.TransposeCodec(order=(1, 0, 2)))
        with self.assertRaisesRegex(reprise.Error, "the codec .*transpose"):
            self.load_array("wind", WIND.size)
        self.write_array(shards=(4, 4, 8))
        document = self.path / "wind/zarr.json"
        text = document.read_text()
        document.write_text(json.dumps({**json.loads(text), "offset": 1}))
        with self.assertRaisesRegex(reprise.Error, "the offset 1"):
            self.load_array("wind", WIND.size)
        document.write_text(text)
        shard = self.path / "wind/c/0/0/0"
        shard.write_bytes(shard.read_bytes()[:-1])
        with self.assertRaisesRegex(reprise.Error, "wind/c/0/0/0 has a wrong checksum"):
            self.load_array("wind", WIND.size)
