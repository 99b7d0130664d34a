"""append_fields in one process, read by xarray."""

import contextlib
import json
import shutil
import tempfile
import unittest
from pathlib import Path

import numpy as np
import reprise
import xarray

CELLS = np.arange(30.0).reshape(5, 6)


def read_tree(path):
    return {file.relative_to(path): file.read_bytes() for file in path.rglob("*") if file.is_file()}


class HistoryTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.path = Path(directory.name, "history.zarr")
        self.runtime = reprise.Runtime()
        self.start_runtime()
        self.addCleanup(self.end_runtime)

    def start_runtime(self):
        self.end_runtime()
        self.runtime = reprise.Runtime()
        self.grid = self.runtime.create_grid([reprise.GridAxis(5, 2, 1), reprise.GridAxis(6, 2, 1)])
        self.box = self.runtime.create_box(self.grid, [0, 0], [5, 6])
        self.height = self.runtime.create_field("height", self.grid)

    def end_runtime(self):
        with contextlib.suppress(reprise.Error):  # A test has seen it, or sees that a record is missing.
            self.runtime.finish()

    def append_records(self, times, offset=0, **options):
        for time in times:
            self.runtime.write(self.height[self.box], CELLS + time + offset)
            fields = {"height": reprise.StoredField(self.height, ("y", "x"), attributes={"units": "m"})}
            self.runtime.append_fields(self.path, fields, time=time, **options)

    def assert_records(self, times):
        for is_consolidated in (True, False):
            dataset = xarray.open_zarr(self.path, decode_times=False, consolidated=is_consolidated)
            np.testing.assert_array_equal(dataset.time, times)
            np.testing.assert_array_equal(dataset.height, np.add.outer(times, CELLS))

    def test_xarray_reads_the_records_with_their_dates(self):
        self.append_records([0, 3600, 5400], time_units="seconds since 2024-02-29 23:00", attributes={"title": "tide"})
        self.assert_records([0, 3600, 5400])
        dataset = xarray.open_zarr(self.path)
        self.assertEqual(dataset.height.dims, ("time", "y", "x"))
        self.assertEqual((dataset.title, dataset.height.units), ("tide", "m"))
        self.assertEqual(dataset.time.values[2], np.datetime64("2024-03-01T00:30"))

    def test_a_record_is_compressed_into_few_files(self):
        tiles = self.runtime.create_partition(1_500_000, 7)
        field = self.runtime.create_field("level", tiles)
        values = np.arange(1_500_000) / 3
        self.runtime.write(field[tiles.whole], values)
        for time in range(2):
            self.runtime.append_fields(self.path, {"level": field}, time=time, is_single_precision=True)
        chunks = sorted((self.path / "level").glob("[0-9]*"))
        self.assertEqual([chunk.name for chunk in chunks], ["0.0", "0.1", "1.0", "1.1"])
        self.assertLess(chunks[0].stat().st_size, 2 << 20)
        level = xarray.open_zarr(self.path).level
        self.assertEqual(level.dtype, np.float32)
        np.testing.assert_array_equal(level[1], values.astype(np.float32))

    def test_the_time_coordinate_continues_in_a_second_chunk(self):
        self.append_records([0])
        self.start_runtime()
        metadata = json.loads((self.path / ".zmetadata").read_text())
        for name in ("time", "height"):
            metadata["metadata"][f"{name}/.zarray"]["shape"][0] = 4095
        (self.path / ".zmetadata").write_text(json.dumps(metadata))
        (self.path / "time/0").write_bytes(np.arange(4096.0).tobytes())
        self.append_records([5000, 5001, 5002])
        dataset = xarray.open_zarr(self.path, decode_times=False)
        np.testing.assert_array_equal(dataset.time[4093:], [4093, 4094, 5000, 5001, 5002])
        np.testing.assert_array_equal(dataset.height[-1], CELLS + 5002)

    def test_means_are_weighted_and_reset(self):
        mean = self.runtime.create_mean("mean", self.grid)
        narrow = self.runtime.create_field("narrow", self.grid, np.float32)
        fields = {"mean": reprise.StoredField(mean, ("y", "x"), attributes={"_FillValue": 1e20})}
        land = CELLS == 0
        for time, steps in ((4, [(1, 1), (3, 5)]), (4.75, [(0.25, 2), (0.5, 8)])):
            for field, (duration, value) in zip((self.height, narrow), steps):
                self.runtime.write(field[self.box], np.where(land, 1e20, CELLS * value).astype(field.dtype))
                self.runtime.add_to_mean(mean, field, self.grid, duration)
            self.runtime.append_fields(self.path, fields, time=time)
        dataset = xarray.open_zarr(self.path, decode_times=False)
        np.testing.assert_array_equal(dataset["mean"], np.multiply.outer([4, 6], np.where(land, np.nan, CELLS)))
        np.testing.assert_array_equal(dataset.time_bounds, [[0, 4], [4, 4.75]])
        self.assertEqual(dataset["mean"].cell_methods, "time: mean")

    def test_a_mean_with_components_and_an_integer_field_share_a_record(self):
        tiles = self.runtime.create_partition(4, 2)
        wind, mean = self.runtime.create_field("wind", tiles, (float, 2)), self.runtime.create_mean("mean", tiles, 2)
        count = self.runtime.create_field("count", tiles, np.int32)
        self.runtime.write(wind[tiles.whole], np.arange(8.0).reshape(4, 2))
        self.runtime.write(count[tiles.whole], [1, 2, 3, 4])
        self.runtime.add_to_mean(mean, wind, tiles, 2)
        self.runtime.append_fields(self.path, {"wind": mean, "count": count}, time=2, is_single_precision=True)
        dataset = xarray.open_zarr(self.path)
        np.testing.assert_array_equal(dataset.wind[0], np.arange(8).reshape(4, 2))
        np.testing.assert_array_equal(dataset["count"], [[1, 2, 3, 4]])
        with self.assertRaisesRegex(reprise.Error, "mean is not a result of create_mean"):
            self.runtime.add_to_mean(wind, wind, tiles, 1)
        with self.assertRaisesRegex(reprise.Error, "expected 2 floating-point numbers"):
            self.runtime.add_to_mean(mean, count, tiles, 1)
        with self.assertRaisesRegex(reprise.Error, "was not created with the partition"):
            self.runtime.add_to_mean(mean, wind, self.runtime.create_partition(4, 1), 1)

    def test_a_cell_that_is_missing_in_any_sample_is_missing_in_the_mean(self) -> None:
        tiles = self.runtime.create_partition(3, 2)
        largest = np.finfo(float).max
        for index, (attribute, marker, dtype, is_single) in enumerate([
                ("_FillValue", -9999.0, float, False), ("_FillValue", 0.0, float, True),
                ("_FillValue", largest, float, False), ("_FillValue", 1e20, np.float32, False),
                ("missing_value", 9.96921e36, float, True), ("missing_value", -999, np.float32, True)]):
            with self.subTest(attribute=attribute, marker=marker):
                level, mean = self.runtime.create_field("level", tiles, dtype), self.runtime.create_mean("mean", tiles)
                fields = {"mean": reprise.StoredField(mean, attributes={attribute: marker})}
                path = self.path.with_name(f"{index}.zarr")
                for time, samples in enumerate([[[-1, marker, -1], [marker, marker, 2], [5, marker, 5]], [[1, 2, 3]]]):
                    for sample in samples:
                        level[:] = np.array(sample, dtype)
                        self.runtime.add_to_mean(mean, level, tiles, 600)
                    self.runtime.append_fields(path, fields, time, is_single_precision=is_single)
                np.testing.assert_array_equal(xarray.open_zarr(path)["mean"], [[np.nan, np.nan, 2], [1, 2, 3]])

    def test_a_fill_value_between_the_samples_of_a_cell_is_found_or_refused(self) -> None:
        def append_mean(marker: float, samples: list[list[float]]) -> np.ndarray:
            self.start_runtime()
            shutil.rmtree(self.path, ignore_errors=True)
            tiles = self.runtime.create_partition(len(samples[0]), 1)
            level, mean = self.runtime.create_field("level", tiles), self.runtime.create_mean("mean", tiles)
            for sample in samples:
                level[:] = sample
                self.runtime.add_to_mean(mean, level, tiles, 1)
            fields = {"mean": reprise.StoredField(mean, attributes={"_FillValue": marker})}
            self.runtime.append_fields(self.path, fields, 1)
            self.runtime.finish()
            return np.asarray(xarray.open_zarr(self.path)["mean"][0])

        for marker in (-99, -999, -9999, -99999, 999, 9999, 99999, -99.9, -999.9, -9999.9, -32767, -32768, 32767):
            with self.subTest(marker):
                other_marker = 999 if marker != 999 else -999
                samples = [[-1e6, marker, -1e6, -1e6], [marker, -1e6, other_marker, 3], [1e6] * 4]
                np.testing.assert_array_equal(append_mean(marker, samples), [np.nan, np.nan, other_marker / 3, 1])
        for marker in (-1e30, -2002, -9999, 1e20, 9999):
            samples = [[-999, marker, 999, -999], [-2001, 1, marker, 999], [0, 1, -999, 3]]
            np.testing.assert_array_equal(append_mean(marker, samples), [-1000, np.nan, np.nan, 1])
        for marker, samples in ((7.5, [[0], [7.5], [9]]), (-99, [[-999], [-99], [5]])):
            with self.subTest(marker), self.assertRaisesRegex(reprise.Error, "within the range of a cell's samples"):
                append_mean(marker, samples)

    def test_a_store_carries_the_duration_and_the_missing_cells_of_a_mean(self) -> None:
        state_path = self.path.with_name("state.zarr")
        for is_hot_start, values in (False, np.where(CELLS == 7, -9999, CELLS)), (True, 5 * CELLS):
            self.start_runtime()
            mean = self.runtime.create_mean("mean", self.grid)
            fields = {"mean": reprise.StoredField(mean, ("y", "x"), attributes={"_FillValue": -9999.0})}
            if is_hot_start:
                self.runtime.load_fields(state_path, fields)
            self.runtime.write(self.height[self.box], values)
            self.runtime.add_to_mean(mean, self.height, self.grid, 1 if is_hot_start else 3)
            self.runtime.save_fields(state_path, fields)
        self.runtime.append_fields(self.path, fields, time=4)
        dataset = xarray.open_zarr(self.path, decode_times=False)
        np.testing.assert_array_equal(dataset["mean"][0], np.where(CELLS == 7, np.nan, 2 * CELLS))
        np.testing.assert_array_equal(dataset.time_bounds, [[0, 4]])

    def test_sums_without_a_duration_are_loaded_only_if_they_are_zero(self) -> None:
        mean = self.runtime.create_mean("mean", self.grid)
        self.runtime.save_fields(self.path, {"mean": self.height})
        self.runtime.load_fields(self.path, {"mean": mean})
        self.runtime.write(self.height[self.box], CELLS)
        self.runtime.save_fields(self.path, {"mean": self.height})
        with self.assertRaisesRegex(reprise.Error, 'the sums of the mean "mean" without their duration'):
            self.runtime.load_fields(self.path, {"mean": mean})

    def test_a_level_with_a_prime_row_count_has_bounded_chunks(self) -> None:
        shape = (2, 4099, 2100)
        field = self.runtime.create_field("level", self.runtime.create_partition(np.prod(shape), 3))
        values = np.arange(np.prod(shape), dtype=float)
        field[:] = values
        self.runtime.append_fields(self.path, {"level": reprise.StoredField(field, ("z", "y", "x"), shape)}, time=0)
        level = xarray.open_zarr(self.path, chunks=None).level
        self.assertLessEqual(8 * np.prod(level.encoding["chunks"]), 4 << 20)
        np.testing.assert_array_equal(level.values.ravel(), values)
        field[:] = 0
        self.runtime.load_fields(self.path, {"level": reprise.StoredField(field, shape=shape)}, record=0)
        np.testing.assert_array_equal(field[:], values)

    def test_the_run_continues_after_xarray_has_added_a_variable(self) -> None:
        self.append_records([0, 1], time_units="days since 2024-03-01 00:00")
        dataset = xarray.open_zarr(self.path, chunks=None).load()
        xarray.Dataset({"total": dataset.height.sum(("y", "x"))}).to_zarr(self.path, mode="a")
        self.append_records([2], time_units="days since 2024-03-01 00:00")
        self.assert_records([0, 1, 2])
        np.testing.assert_array_equal(xarray.open_zarr(self.path).total, [CELLS.sum(), CELLS.sum() + 30, np.nan])

    def test_constants_are_stored_once_and_keep_their_precision(self):
        depth = self.runtime.create_field("depth", self.grid)
        self.runtime.write(depth[self.box], CELLS / 3)
        constants = {"depth": reprise.StoredField(depth, ("y", "x"))}
        self.append_records([0, 1], constants=constants, is_single_precision=True)
        self.assert_records([0, 1])
        np.testing.assert_array_equal(xarray.open_zarr(self.path).depth, CELLS / 3)

    def test_load_fields_reads_a_record_and_refuses_a_missing_chunk(self):
        self.append_records([0, 7])
        self.runtime.load_fields(self.path, {"height": self.height}, record=0)
        np.testing.assert_array_equal(self.runtime.read(self.height[self.box]), CELLS.ravel())
        (self.path / "height/1.0.0").unlink()
        with self.assertRaisesRegex(reprise.Error, "height/1.0.0 is missing"):
            self.runtime.load_fields(self.path, {"height": self.height}, record=1)

    def test_a_later_run_continues_the_history_and_an_equal_one_changes_nothing(self):
        self.append_records([0, 1])
        self.start_runtime()
        self.append_records([2, 3])
        expected = read_tree(self.path)
        self.start_runtime()
        self.append_records([1, 2])
        self.assertEqual(read_tree(self.path), expected)
        self.assert_records([0, 1, 2, 3])

    def test_a_conflict_is_refused_and_changes_nothing(self):
        self.append_records([0, 2])
        expected = read_tree(self.path)
        for times, options, message in (
                ([0], {"offset": 1}, "other records from time 0 on.*Move it aside"),
                ([0, 1], {}, "other records from time 2 on"),
                ([0, 0], {}, "the time 0 does not follow the previous time 0"),
                ([3], {"is_single_precision": True}, 'dtype of its array "height" is "<f8"'),
                ([3], {"time_units": "days since 2000-01-01"}, 'units of its array "time"'),
                ([3], {"time_units": "months since 2000-01-01"}, 'count "months"'),
                ([3], {"time_units": "days since 2001-02-29"}, "that their calendar lacks"),
                ([3], {"calendar": "lunar"}, 'calendar "lunar" is unknown'),
                ([float("nan")], {}, "the time is nan")):
            with self.subTest(message):
                self.start_runtime()
                with self.assertRaisesRegex(reprise.Error, message):
                    self.append_records(times, **options)
                self.assertEqual(read_tree(self.path), expected)

    def test_another_store_is_refused(self):
        self.runtime.save_fields(self.path, {"height": self.height})
        with self.assertRaisesRegex(reprise.Error, "it is not a store of append_fields"):
            self.append_records([0])

    def test_a_store_that_is_moved_during_the_run_is_begun_anew(self):
        self.append_records([0, 1])
        shutil.move(self.path, self.path.with_name("first.zarr"))
        self.append_records([2])
        self.assert_records([2])
