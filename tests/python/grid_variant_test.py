"""Staggered grids, and grids without their land tiles."""

import tempfile
import unittest
from pathlib import Path

import numpy as np
import reprise
import xarray

AXES = [reprise.GridAxis(3), reprise.GridAxis(6, 3, 1), reprise.GridAxis(10, 4, 1)]
WATER = np.ones((6, 10), bool)
WATER[:4, 3:] = False  # Six tiles.
WATER[1, 9] = True  # One cell keeps its tile.
PRESENT = WATER.copy()
PRESENT[:2, 8:] = True


def sum_padded_tile(padded: reprise.Read) -> float:
    return float(padded.sum())


class GridVariantTest(unittest.TestCase):
    def setUp(self):
        directory = tempfile.TemporaryDirectory()
        self.addCleanup(directory.cleanup)
        self.directory = Path(directory.name)
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)
        self.grid = self.runtime.create_masked_grid(AXES, WATER)

    def test_land_tiles_have_no_elements_and_are_zero_as_ghost_cells(self):
        self.assertEqual((len(self.grid), self.grid.element_count), (7, 3 * PRESENT.sum()))
        self.assertEqual(len(self.runtime.create_masked_grid(AXES[1:], WATER)), 7)
        field = self.runtime.create_field("ones", self.grid)
        self.runtime.write(field[self.grid.whole], np.ones(self.grid.element_count))
        sums = self.runtime.launch_index(sum_padded_tile, 7, field[self.grid.padded_tiles])
        tiles = [(0, 0, 3), (0, 8, 10), (2, 0, 3), (4, 0, 3), (4, 3, 6), (4, 6, 8), (4, 8, 10)]
        expected = [3 * np.pad(PRESENT, 1)[y:y + 4, left:right + 2].sum() for y, left, right in tiles]
        self.assertEqual(self.runtime.wait(self.runtime.gather(sums)).tolist(), expected)

    def test_a_staggered_grid_has_the_same_tiles_and_one_more_point(self):
        cells = self.runtime.create_grid([reprise.GridAxis(10, 4)])
        sides = self.runtime.create_staggered_grid(cells, 0)
        self.assertEqual([sides.get_offset(tile) for tile in range(5)], [0, 3, 6, 8, 11])
        levels = self.runtime.create_staggered_grid(self.grid, 0)
        self.assertEqual(self.runtime.create_field("w", levels).shape, (4, 6, 10))

    def test_stores_have_all_cells(self):
        sides = self.runtime.create_staggered_grid(self.grid, 2)
        for name, grid, present in (("cells", self.grid, PRESENT), ("sides", sides, np.c_[PRESENT, PRESENT[:, -1]])):
            values = np.arange(3.0 * present.size).reshape(3, *present.shape)
            xarray.Dataset({"u": (("z", "y", "x"), values)}).to_zarr(
                self.directory / f"{name}.zarr", encoding={"u": {"chunks": (2, 4, 3)}})
            field = self.runtime.create_field(name, grid)
            self.runtime.load_fields(self.directory / f"{name}.zarr", {"u": field})
            self.runtime.save_fields(self.directory / f"saved-{name}.zarr", {"u": field})
            self.runtime.append_fields(self.directory / f"history-{name}.zarr", {"u": field}, 0,
                                       is_single_precision=True)
            expected = np.where(present, values, np.nan)
            np.testing.assert_array_equal(xarray.open_zarr(self.directory / f"saved-{name}.zarr").u, expected)
            np.testing.assert_array_equal(xarray.open_zarr(self.directory / f"history-{name}.zarr").u[0], expected)

    def test_a_chunk_of_land_is_written_and_loaded(self):
        water = np.zeros((1200, 1000), bool)
        water[-1] = True
        grid = self.runtime.create_masked_grid([reprise.GridAxis(1200, 4), reprise.GridAxis(1000)], water)
        field = self.runtime.create_field("level", grid, np.int64)
        field[900:, :] = 7
        fields = {"level": reprise.StoredField(field, attributes={"_FillValue": -1})}
        self.runtime.save_fields(self.directory / "saved.zarr", fields)
        self.runtime.append_fields(self.directory / "history.zarr", fields, 0)
        for name in ("saved.zarr", "history.zarr"):
            level = xarray.open_zarr(self.directory / name).level.values.reshape(1200, 1000)
            self.assertTrue(np.isnan(level[:900]).all() and (level[900:] == 7).all())
        copy = self.runtime.create_field("copy", grid, np.int64)
        self.runtime.load_fields(self.directory / "history.zarr", {"level": copy}, record=0)
        self.assertTrue((copy[900:, :] == 7).all())

    def test_misuse_is_refused(self):
        periodic = self.runtime.create_grid([reprise.GridAxis(10, 2, 1, True)])
        sides = self.runtime.create_staggered_grid(self.grid, 2)
        for call, message in ((lambda: self.runtime.create_box(self.grid, [0, 0, 0], [3, 6, 10]), "omitted tile"),
                              (lambda: self.runtime.create_masked_grid(AXES, WATER & False), "no wet cell"),
                              (lambda: self.runtime.create_staggered_grid(periodic, 0), "is periodic"),
                              (lambda: self.runtime.create_staggered_grid(sides, 2), "is staggered already"),
                              (lambda: self.runtime.create_staggered_grid(sides, 3), "has 3 axes")):
            with self.assertRaisesRegex(reprise.Error, message):
                call()
        with self.assertRaisesRegex(ValueError, r"expected \(6, 10\)"):
            self.runtime.create_masked_grid(AXES, WATER.T)
