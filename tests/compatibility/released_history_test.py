"""Continues the runs that create-history-fixtures.sh has saved. Usage: released_history_test.py BIN_DIRECTORY [TEST]"""

import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

import xarray

SOURCE_DIRECTORY = Path(__file__).resolve().parent
BIN_DIRECTORY = Path(sys.argv.pop(1))
PROGRAM = [sys.executable, "-B", str(SOURCE_DIRECTORY / "history_program.py"), "70"]
COASTAL = [str(BIN_DIRECTORY / "coastal"), *"--mesh fort.14 --coordinates geographic --wind-field era5.nc".split(),
           *"--start-date 2024-01-02 --history history.zarr --snapshot-interval 10 --steps 45".split()]


class ReleasedHistory(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.check_call(["tar", "xf", SOURCE_DIRECTORY / "0.7.0/histories.tar.xz", "-C", self.directory])

    def run_case(self, name: str, options: str, command: list[str]) -> tuple[list[str], xarray.Dataset]:
        """Returns the printed lines and the history."""
        launcher = [str(BIN_DIRECTORY / "reprise"), "run", "--quiet", "--run-directory=run", *options.split()]
        result = subprocess.run([*launcher, "--", *command], cwd=self.directory / name, capture_output=True, text=True,
                                timeout=120)
        self.assertEqual(result.returncode, 0, result.stderr)
        history = xarray.open_zarr(self.directory / name / "history.zarr", chunks=None, decode_times=False)
        return result.stdout.splitlines(), history

    def check_resume(self, name: str, command: list[str]) -> tuple[list[str], list[str]]:
        """Compares the history with a sequential run's. Returns the expected lines, and those of the resume."""
        expected_lines, expected_history = self.run_case("inputs", "--sequential", command)
        lines, history = self.run_case(name, "--nodes=3 --workers=1 --resume --accept-changed-program", command)
        xarray.testing.assert_equal(history, expected_history)
        return expected_lines, lines

    def check_program(self, name: str, repeated_line_count: int = 0) -> None:
        earlier_lines = (self.directory / name / "stdout.txt").read_text().splitlines()
        expected_lines, lines = self.check_resume(name, PROGRAM)
        self.assertEqual(lines, expected_lines[len(earlier_lines) - repeated_line_count:])

    def test_finished(self) -> None:
        # An extension prints the lines that follow the last call before its checkpoint.
        self.check_program("finished", repeated_line_count=1)

    def test_stopped(self) -> None:
        self.check_program("stopped")

    def test_killed(self) -> None:
        self.check_program("killed")

    def test_drained(self) -> None:
        self.check_program("drained")

    def test_coastal(self) -> None:
        self.check_resume("coastal", COASTAL)


if __name__ == "__main__":
    unittest.main()
