"""Work arrays, WriteDiscard and Splittable."""

import os
import resource
import unittest

import numpy as np
import reprise
from reprise import GridAxis, Read, ReadWrite, Splittable, WriteDiscard

strip_heights = set()


def square_rows(rows: Read, squares: WriteDiscard, strip: Splittable):
    assigned = slice(1 + strip.start, 1 + strip.stop)
    squares[assigned] = rows[assigned] ** 2
    strip_heights.add(len(strip))


def add_differences(squares: Read, sums: ReadWrite, strip: Splittable[0, 1]):
    sums += squares[2:] - squares[1:-1]


def sum_rows(rows: ReadWrite, strip: Splittable) -> float:
    return rows.sum()


def count_page_faults() -> int:
    """Those of the third allocation of 32 MiB of arrays."""
    for _ in range(3):
        first_count = resource.getrusage(resource.RUSAGE_THREAD).ru_minflt
        temporaries = [np.ones(1 << 18) for _ in range(16)]
        del temporaries
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt - first_count


class StripTest(unittest.TestCase):
    def setUp(self):
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)

    def test_tasks_pass_a_work_array_with_its_margin(self):
        runtime = self.runtime
        axes = [GridAxis(40, 2, 1, False), GridAxis(4096, 1, 0, False)]
        grid, work = runtime.create_grid(axes), runtime.create_grid(axes, "local")
        rows, sums = runtime.create_field("rows", grid), runtime.create_field("row sums", work)
        squares = runtime.create_field("squares", work)
        runtime.write(rows[runtime.create_box(grid, [0, 0], [40, 1])], np.arange(40.0).reshape(40, 1))
        for _ in range(10):
            runtime.launch_index(square_rows, 2, rows[grid.padded_tiles], squares[work.padded_tiles])
            runtime.launch_index(add_differences, 2, squares[work.padded_tiles], sums[work.interiors])
        column = runtime.read(sums[runtime.create_box(work, [0, 0], [39, 1])])
        np.testing.assert_array_equal(column.ravel(), 10 * (2 * np.arange(39) + 1))
        self.assertEqual(1 in strip_heights, "HAS_SEVERAL_WORKERS" in os.environ)  # See parallel_test.py.

    def test_tasks_reuse_the_memory_of_numpy_temporaries(self):
        self.assertLess(self.runtime.wait(self.runtime.launch(count_page_faults)), 1000)

    def test_invalid_declarations_are_refused(self):
        with self.assertRaisesRegex(TypeError, "the radius of Splittable is -1"):
            Splittable[-1]
        with self.assertRaisesRegex(TypeError, "one Splittable parameter and no result"):
            self.runtime.launch(sum_rows, None)
