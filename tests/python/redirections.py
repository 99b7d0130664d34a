"""Tasks that redirect sys.stdout. python_test.cpp starts each test in a run with several workers."""

import io
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import redirect_stdout
from time import sleep

import reprise
from reprise import PointIndex, Write


class UpperCaseStream:
    def __init__(self, stream):
        self.stream = stream

    def write(self, text):
        self.stream.write(text.upper())

    def __getattr__(self, name):
        return getattr(self.stream, name)


def capture_lines(tile: Write, point: PointIndex) -> bool:
    with redirect_stdout(io.StringIO()) as lines:
        print("point", point)
        sleep(0.002)
        with redirect_stdout(None):
            print("discarded", flush=True)
        with redirect_stdout(UpperCaseStream(sys.stdout)):
            sleep(0.002)
            print("last", flush=True)
            text = sys.stdout.getvalue()
    return text == lines.getvalue() == f"point {point}\nLAST\n"


def capture_pool_line() -> bool:
    with redirect_stdout(io.StringIO()) as lines, ThreadPoolExecutor(1) as pool:
        pool.submit(print, "pool").result()
    return lines.getvalue() == "pool\n"


shared_pool = ThreadPoolExecutor(1)


def capture_shared_pool_line(point: PointIndex) -> bool:
    with redirect_stdout(io.StringIO()) as lines:
        sleep(0.002)
        shared_pool.submit(print, point).result()
    return lines.getvalue() == f"{point}\n"


def print_line() -> bool:
    shared_pool.submit(print, "task").result()
    return True


def replace_stream():
    sys.stdout = io.StringIO()


class RedirectionTest(unittest.TestCase):
    def setUp(self):
        self.runtime = reprise.Runtime()
        self.addCleanup(self.runtime.finish)

    def test_each_task_and_the_program_keep_their_own_lines(self):
        runtime = self.runtime
        tiles = runtime.create_partition(8, 8)
        field = runtime.create_field("field", tiles)
        with redirect_stdout(io.StringIO()) as lines:
            for step in range(10):
                results = runtime.launch_index(capture_lines, 8, field[tiles])
                runtime.flush_launches()
                sleep(0.001)
                print(step)
                self.assertTrue(runtime.wait(runtime.gather(results)).all())
            self.assertIs(sys.stdout, lines)
        self.assertEqual(lines.getvalue().split(), [str(step) for step in range(10)])

    def test_a_thread_of_a_task_follows_its_redirection(self):
        self.assertTrue(self.runtime.wait(self.runtime.launch(capture_pool_line)))

    def test_the_program_enters_and_leaves_redirections_while_tasks_redirect(self):
        runtime = self.runtime
        tiles = runtime.create_partition(8, 8)
        field = runtime.create_field("field", tiles)
        with redirect_stdout(io.StringIO()) as lines:
            for _ in range(5):
                results = runtime.launch_index(capture_lines, 8, field[tiles])
                runtime.flush_launches()
                for _ in range(10):
                    with redirect_stdout(UpperCaseStream(sys.stdout)):
                        sleep(0.001)
                        print("inner")
                    print("outer")
                self.assertTrue(runtime.wait(runtime.gather(results)).all())
            self.assertIs(sys.stdout, lines)
        self.assertEqual(lines.getvalue().split(), ["INNER", "outer"] * 50)

    def test_a_shared_pool_follows_the_redirection_of_each_task(self):
        for _ in range(5):
            results = self.runtime.launch_index(capture_shared_pool_line, 8)
            self.assertTrue(self.runtime.wait(self.runtime.gather(results)).all())

    def test_the_program_captures_no_line_of_an_earlier_task(self):
        future = self.runtime.launch(print_line)
        with redirect_stdout(io.StringIO()) as lines:
            self.runtime.wait(future)
        self.assertEqual(lines.getvalue(), "")

    def test_other_modules_keep_plain_attributes(self):
        module = type(sys)("module")
        self.assertFalse(hasattr(module, "stdout"))
        module.stdout = 1
        self.assertEqual((module.stdout, vars(module)["stdout"]), (1, 1))
        del module.stdout
        self.assertRaisesRegex(AttributeError, "'module' has no attribute 'stdout'", getattr, module, "stdout")


if sys.argv[1] == "replace":
    reprise.Runtime().launch(replace_stream)
else:
    unittest.main()
