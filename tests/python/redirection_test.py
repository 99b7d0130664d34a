"""Tasks that redirect sys.stdout."""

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
