"""Repeats the other tests under `reprise run`, since a program that is started directly runs sequentially."""

import inspect
import os
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def list_test_names() -> list[str]:
    """Leaves out the tests that create a second Runtime, which `reprise run` refuses."""
    modules = ["module_test", "store_test", "strip_test", "write_test"]
    tests = [test for module in unittest.TestLoader().loadTestsFromNames(modules) for case in module for test in case]
    sources = {test.id(): inspect.getsource(getattr(test, test.id().split(".")[-1])) for test in tests}
    return [name for name, source in sources.items() if "Runtime()" not in source]


def run_test(name: str) -> subprocess.CompletedProcess[str]:
    module_path = f"{SOURCE_DIRECTORY}:{os.environ['PYTHONPATH']}"
    variables = {**os.environ, "HAS_SEVERAL_WORKERS": "1", "PYTHONPATH": module_path}
    options = ["--nodes=1", "--workers=3", "--standby=off"]
    # zarr 3 reads a store in a thread, which would otherwise restart the program with other temporary paths.
    if name.startswith("store_test."):
        options += ["--option", "are_outputs_synchronous=true"]
    with tempfile.TemporaryDirectory() as directory:
        return subprocess.run(
            ["reprise", "run", *options, f"--run-directory={directory}/run", "--",
             sys.executable, "-B", "-m", "unittest", name],
            cwd=directory, env=variables, capture_output=True, text=True, check=False)


class ParallelTest(unittest.TestCase):
    def test_each_test_passes_with_several_workers(self):
        names = list_test_names()
        self.assertIn("strip_test.StripTest.test_tasks_pass_a_work_array_with_its_margin", names)
        with ThreadPoolExecutor(4) as pool:
            for name, result in zip(names, pool.map(run_test, names)):
                with self.subTest(name):
                    self.assertIn("\nOK\n", result.stderr)  # The status is 1 if a test expects a task to fail.
