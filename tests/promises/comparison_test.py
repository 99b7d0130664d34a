"""Under kills and pauses, programs print and write what --sequential does. Takes the build directory."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from pathlib import Path
from typing import Any

from deployment import STALL_TIMEOUT_SECONDS, list_descendants, send_signal, wait_for_status_change
from record import hash_content

# The node, whether the fault includes its agent, and the signal.
Fault = tuple[int, bool, int]
FAULTS: list[Fault] = [(2, False, signal.SIGKILL), (0, False, signal.SIGKILL), (1, True, signal.SIGSTOP),
                       (0, True, signal.SIGKILL), (3, False, signal.SIGSTOP)]
PARALLEL_OPTIONS = ["--nodes", "4", "--workers", "1", "--option", "may_spin=false", "--failure-timeout", "1",
                    "--checkpoint-interval", "0.1"]


class Run:
    def __init__(self, reprise: str, directory: Path, options: list[str], program: list[str]) -> None:
        self.reprise = reprise
        self.directory = directory
        with (directory / "stdout").open("w") as output_file:
            self.process = subprocess.Popen([reprise, "run", "--run-directory", "run", *options, "--", *program],
                                            cwd=directory, stdout=output_file)

    def get_status(self) -> Any:
        result = subprocess.run([self.reprise, "status", "--json", "--run-directory", self.directory / "run"],
                                capture_output=True, check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {"state": "starting"}

    def wait_for_status(self, condition: Callable[[Any], bool]) -> bool:
        """Waits until the run is running and `condition` holds. Returns False if the run ends first."""
        def is_ready() -> bool:
            status = self.get_status()
            return self.process.poll() is not None or (status["state"] == "running" and condition(status))

        if not wait_for_status_change(is_ready, [self.directory / "run"]):
            raise TimeoutError(f"the status after {STALL_TIMEOUT_SECONDS} s is {self.get_status()}")
        return self.process.poll() is None

    def inject_fault(self, node: int, has_agent: bool, signal_number: int) -> bool:
        """Returns whether a new epoch has followed."""
        if not self.wait_for_status(
                lambda status: all(entry["pid"] or entry["rank"] is None for entry in status["nodes"])):
            return False
        before = self.get_status()
        processes = list_descendants(self.process.pid)
        pids = [pid for pid in processes if pid == before["nodes"][node]["pid"]]
        if has_agent:
            pids = [pid for agent, command in processes.items() if command.endswith(f"agent {node}")
                    for pid in (agent, *list_descendants(agent))]
        send_signal(pids, signal_number)
        has_recovered = self.wait_for_status(lambda status: bool(status["epoch"] > before["epoch"]))
        send_signal(pids, signal.SIGCONT)
        return has_recovered

    def inject_faults(self, faults: list[Fault]) -> None:
        """Removes the faults that it injects: one during the set-up, and one after each later checkpoint."""
        while faults and self.inject_fault(*faults[0]):
            del faults[0]
            position = self.get_status()["last_acknowledged_position"]
            self.wait_for_status(lambda status: bool(status["last_acknowledged_position"] > position))

    def wait_for_results(self) -> dict[str, str]:
        """Returns the hashes of the output files, and standard output up to the timings of coastal's summary."""
        if exit_status := self.process.wait(STALL_TIMEOUT_SECONDS):
            raise RuntimeError(f"{self.process.args!r} exited with status {exit_status}")
        results = {str(path.relative_to(self.directory)): hash_content(path.read_bytes())
                   for path in self.directory.glob("outputs/**/*") if path.is_file()}
        return results | {"stdout": (self.directory / "stdout").read_text().partition('"steps_per_second"')[0]}


class ComparisonTest(unittest.TestCase):
    build_directory: Path

    def start_run(self, options: list[str], program: list[str]) -> Run:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        run = Run(str(self.build_directory / "bin/reprise"), directory, options, program)
        self.addCleanup(run.process.kill)
        return run

    def compare_runs(self, program: list[str]) -> Path:
        """Runs `program` until it has met every fault. Returns the working directory of the last run."""
        sequential_run = self.start_run(["--sequential"], program)
        faults = list(FAULTS)
        while faults:
            run = self.start_run(PARALLEL_OPTIONS, program)
            run.inject_faults(faults)
            results = run.wait_for_results()
            self.assertIn("outputs/state.zarr/.zgroup", results)
            self.assertEqual(results, sequential_run.wait_for_results())
        return run.directory

    def test_hot_start(self) -> None:
        coastal = [str(self.build_directory / "bin/coastal"), "--output-directory", "outputs",
                   "--save-state", "outputs/state.zarr", "--steps"]
        whole_run = self.start_run(["--sequential"], [*coastal, "6000"])
        first = self.compare_runs([*coastal, "1987"])
        second = self.compare_runs([*coastal, "2000", "--initial-state", f"{first}/outputs/state.zarr", "--tiles=23"])
        third = self.compare_runs([*coastal, "2013", "--initial-state", f"{second}/run"])
        expected = {path: content_hash for path, content_hash in whole_run.wait_for_results().items()
                    if path.startswith("outputs/state.zarr")}
        self.assertEqual({path: hash_content((third / path).read_bytes()) for path in expected}, expected)

    def test_python(self) -> None:
        self.compare_runs([os.environ["REPRISE_PYTHON"], "-B", str(Path(__file__).with_name("python_program.py"))])


if __name__ == "__main__":
    ComparisonTest.build_directory = Path(sys.argv.pop(1)).resolve()
    unittest.main()
