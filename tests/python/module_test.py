"""The module in a single process."""

import functools
import threading
import unittest
import warnings
import weakref
from pathlib import Path

import numpy as np
import reprise
from reprise import PointIndex, Read, Write

ERROR_MODES = ["raise", "ignore", "warn", "call"]
observations = []


def record(value):
    observations.append(value)


def number(tile: Write, point: PointIndex) -> np.dtype((np.float32, 2)):
    tile[:] = point
    return point, len(tile)


def shift_diagonally(padded: Read, interior: Write):
    interior[:] = padded[:-2, 2:]


def exchange_error_mode(tile: Read) -> int:
    assert np.geterrcall() is record
    return ERROR_MODES.index(np.seterr(all="print")["divide"])


def return_matrices(matrices) -> list[np.dtype((float, (2, 3)))]:
    return matrices


def keep_view(tile: Read):
    observations.append(tile[1:])


def create_cycle(tile: Read):
    cycle = [tile]
    cycle.append(cycle)


def write_read_view(tile: Read):
    tile[0] = 1


def return_fraction(tile: Read) -> int:
    return 0.5


def return_nothing(tile: Read) -> float:
    pass


def return_undeclared(tile: Read):
    return 1.0


def call_runtime(tile: Read):
    reprise.Runtime()


class ModuleTest(unittest.TestCase):
    def setUp(self):
        warnings.simplefilter("error")
        self.addCleanup(warnings.resetwarnings)
        observations.clear()
        self.runtime = reprise.Runtime()
        self.addCleanup(lambda: self.runtime.finish())
        self.tiles = self.runtime.create_partition([2, 0, 3])
        self.field = self.runtime.create_field("field", self.tiles)

    def test_arguments_arrive_as_they_were_at_the_launch(self):
        array = np.arange(6, dtype="i2").reshape(2, 3).T
        values = [None, True, 2**70, -0.0, 1j, "é", b"\0", Path("a"), np.float32(0.1), ("list", [1]), {1: (1,)}, array]
        expected = repr(values)
        self.runtime.launch(record, values)
        array[:] = 0
        self.runtime.finish()
        self.assertEqual(repr(observations[0]), expected)

    def test_a_repeated_definition_keeps_its_defaults_and_annotations(self):
        references = []
        for step in range(3):
            def increment(tile: reprise.ReadWrite):
                tile += 1

            def get_step(*, value=step) -> int:
                return value

            def get_zeros(count) -> np.dtype((float, step + 2)):
                return np.zeros(count)

            references.append(weakref.ref(increment))
            self.runtime.launch(increment, self.field[self.tiles[0]])
            self.assertEqual(self.runtime.wait(self.runtime.launch(get_step)), step)
            self.assertEqual(len(self.runtime.wait(self.runtime.launch(get_zeros, step + 2))), step + 2)
        self.assertEqual(self.runtime.read(self.field[self.tiles[0]]).tolist(), [3, 3])
        # The function is released once the fragment of its launch has retired, which no blocking call waits for.
        for _ in range(1000):
            if references[1]() is None:
                break
            self.runtime.compute_checksum()
        self.assertIsNone(references[1]())

    def test_functions_that_a_loop_defines_are_freed_and_keep_their_own_state(self):
        def repeat(function):
            @functools.wraps(function)
            def call_twice(tile):
                function(tile)
                function(tile)
            return call_twice

        step_count, live_functions = 30_000, weakref.WeakSet()
        for step in range(step_count):
            @repeat
            def add_step(tile: reprise.ReadWrite, *, value=step):
                tile[0] += value

            live_functions.add(add_step)
            self.runtime.launch(add_step, self.field[self.tiles[0]])
        self.assertLess(len(live_functions), step_count // 2)
        self.assertEqual(self.runtime.read(self.field[self.tiles[0]])[0], 2 * sum(range(step_count)))

    def test_a_task_has_the_error_state_of_its_launch_and_does_not_change_the_programs(self):
        initial_state, futures = np.geterr(), []
        for mode in ERROR_MODES * 5:
            with np.errstate(divide=mode, call=record):
                futures.append(self.runtime.launch_index(exchange_error_mode, 3, self.field[self.tiles]))
        actual = [self.runtime.wait(self.runtime.gather(future)).tolist() for future in futures]
        self.assertEqual(actual, [[index] * 3 for index in range(len(ERROR_MODES))] * 5)
        self.assertEqual(np.geterr(), initial_state)

    def test_results_are_reduced_and_gathered_in_order(self):
        results = self.runtime.launch_index(number, 3, self.field[self.tiles])
        self.assertEqual(self.runtime.wait(self.runtime.gather(results)).tolist(), [[0, 2], [1, 0], [2, 3]])
        self.assertEqual(self.runtime.wait(self.runtime.reduce("sum", results)).tolist(), [3, 5])
        found = reprise.Runtime().find_field("field")
        self.assertEqual(self.runtime.get_tile_sizes(found), [2, 0, 3])
        self.assertEqual(self.runtime.read(found[self.tiles.whole]).tolist(), [0, 0, 2, 2, 2])

    def test_grid_views_have_the_shape_of_their_tile(self):
        runtime, values = self.runtime, np.arange(70.0).reshape(5, 7, 2)
        grid = runtime.create_grid([reprise.GridAxis(5, 2, 1, True), reprise.GridAxis(7, 3, 1, True)])
        source, target = (runtime.create_field(name, grid, (float, 2)) for name in "ab")
        box = runtime.create_box(grid, (0, 0), (5, 7))
        runtime.write(source[box], values)
        runtime.launch_index(shift_diagonally, len(grid), source[grid.padded_tiles], target[grid.interiors])
        np.testing.assert_array_equal(runtime.read(target[box]).reshape(5, 7, 2), np.roll(values, (1, -1), (0, 1)))

    def test_a_false_predicate_skips_the_task_and_gives_the_default(self):
        runtime, access = self.runtime, self.field[self.tiles[2]]
        runtime.launch(record, None)
        task_count = runtime.request_checkpoint("named")
        for threshold, expected in [(0, [0, 3]), (1, [7, 8])]:
            result = runtime.launch(number, access, predicate=task_count, threshold=threshold, default=(7, 8))
            self.assertEqual(runtime.wait(result).tolist(), expected)

    def test_a_predicate_of_any_dtype_is_compared_by_magnitude_or_refused(self):
        def launch_predicated(dtype, value, threshold):
            def get_value(value) -> np.dtype(dtype):
                return value

            predicate = self.runtime.launch(get_value, value)
            result = self.runtime.launch(number, self.field[self.tiles[2]], predicate=predicate, threshold=threshold)
            return self.runtime.wait(result)[1] == 3

        for dtype, value in [("i1", -100), ("u1", 100), ("i2", -100), ("u2", 100), ("f2", -100), ("c8", 60 + 80j),
                             ("c16", 100j), (("i2", 2), (100, 300))]:
            with self.subTest(dtype):
                self.assertEqual([launch_predicated(dtype, value, limit) for limit in (99.5, 100)], [True, False])
        self.assertEqual([launch_predicated("f2", value, 0) for value in (-0.0, 6e-8, np.nan)], [False, True, True])
        self.assertTrue(launch_predicated(">i4", 300, 0))
        for dtype, threshold in [(">i4", 10), (">f4", 0), ("m8[s]", 0)]:
            with self.subTest(dtype), self.assertRaisesRegex((TypeError, reprise.Error), "the predicate"):
                launch_predicated(dtype, 300, threshold)

    def test_an_index_is_an_integer_and_a_subset_takes_one_list_of_them(self):
        runtime, mask = self.runtime, np.eye(2, dtype=bool)
        grid = runtime.create_grid([reprise.GridAxis(4), reprise.GridAxis(np.int16(4))])
        runtime.write(self.field[self.tiles.whole], np.arange(5))
        for indices in np.nonzero(mask.ravel()), np.flatnonzero(mask), (0, 3), np.arange(4, dtype=np.uint8)[::3]:
            self.assertEqual(runtime.read(self.field[runtime.create_subset(indices)]).tolist(), [0, 3])
        for call, message in [
                (lambda: runtime.create_subset(np.nonzero(mask)), r"shape \(2, 2\).*ravel_multi_index"),
                (lambda: runtime.create_subset(np.argwhere(mask[:1])), r"shape \(1, 2\)"),
                (lambda: runtime.create_subset((mask[0],)), "is a mask"),
                (lambda: runtime.create_partition([[1, 2], [3, 4]]), "sizes has the shape"),
                (lambda: runtime.create_partition(np.float32(7.5), 2), "must be an integer, not .*7.5"),
                (lambda: runtime.create_range(0, np.float32(2.5)), "must be an integer, not .*2.5"),
                (lambda: runtime.create_range(0, -1), "at least 0, not -1"),
                (lambda: runtime.create_box(grid, mask[0], [2, 2]), "must be an integer, not .*True"),
                (lambda: runtime.create_box(grid, np.float32([0.5, 0]), [2, 2]), "must be an integer"),
                (lambda: runtime.create_box(grid, np.nonzero(mask), [2, 2]), "only integer scalar arrays"),
                (lambda: runtime.launch_index(record, np.float32(1.5), 0), "must be an integer"),
                (lambda: reprise.GridAxis(np.float32(4.5)), "must be an integer"),
                (lambda: self.tiles[np.float32(0.5)], "must be an integer"),
                (lambda: self.tiles.get_offset(-1), "at least 0, not -1"),
                (lambda: self.field[np.nonzero(mask)], "not tuple; see create_range and create_subset")]:
            with self.subTest(message), self.assertRaisesRegex((TypeError, ValueError), message):
                call()

    def test_values_do_not_depend_on_their_order_in_memory(self):
        runtime, values = self.runtime, np.arange(30.0).reshape(5, 2, 3)
        access = runtime.create_field("matrices", self.tiles, (float, (2, 3)))[self.tiles.whole]
        for array in np.asfortranarray(values), values[::-1, :, ::-1].copy()[::-1, :, ::-1]:
            runtime.write(access, array)
            self.assertEqual(runtime.read(access).tolist(), values.tolist())
            future = runtime.launch(return_matrices, array)
            self.assertEqual(runtime.wait(runtime.launch(return_matrices, future)).tolist(), values.tolist())

    def test_misuse_is_refused_and_the_runtime_stays_usable(self):
        runtime, access = self.runtime, self.field[self.tiles[0]]
        for call, message in [
                (lambda: runtime.launch(number), "takes 1 arguments, not 0"),
                (lambda: runtime.launch(number, self.field), r"takes field\[subset\], not .*Field"),
                (lambda: runtime.launch(number, None), r"takes field\[subset\], not NoneType"),
                (lambda: runtime.launch(record, access), "needs an annotation"),
                (lambda: runtime.launch(record, {1, 2}), "type set cannot be passed"),
                (lambda: runtime.launch(lambda: access), "uses access of an enclosing function"),
                (lambda: runtime.launch(number, access, tile=1), "its keywords are predicate"),
                (lambda: runtime.launch(self.setUp), "must be a function"),
                (lambda: runtime.create_subset([0.5]), "float64 cannot be converted"),
                (lambda: runtime.create_subset([True]), "is a mask"),
                (lambda: runtime.create_subset([-1]), r"module_test.py:\d+: index -1 is out of range"),
                (lambda: runtime.create_field("objects", self.tiles, object), "holds Python objects"),
                (lambda: runtime.write(access, [1, 2, 3]), "3 values were passed"),
                (lambda: bool(runtime.launch(number, access)), "no truth value")]:
            with self.subTest(message), self.assertRaisesRegex((TypeError, reprise.Error), message):
                call()
        thread = threading.Thread(target=lambda: record(self.assertRaises(reprise.Error, runtime.compute_checksum)))
        thread.start()
        thread.join()
        self.assertEqual(len(observations), 1)
        runtime.launch(create_cycle, access)

    def test_a_faulty_task_ends_the_run_with_its_name_and_the_cause(self):
        self.runtime.finish()
        for task, message in [(keep_view, "keeps a reference"), (write_read_view, "ValueError.*read-only"),
                              (return_fraction, "converted to int64"), (return_nothing, "cannot be converted"),
                              (return_undeclared, "declares none"), (call_runtime, "must not create a runtime")]:
            pattern = rf"{task.__name__} at .*module_test.py:\d+ failed: .*{message}"
            with self.subTest(message), self.assertRaisesRegex(reprise.Error, pattern), reprise.Runtime() as runtime:
                tiles = runtime.create_partition(4, 1)
                runtime.launch(task, runtime.create_field("field", tiles)[tiles[0]])


if __name__ == "__main__":
    unittest.main()
