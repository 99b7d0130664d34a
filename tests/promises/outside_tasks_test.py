"""Under spares and faults, code outside tasks gets the results and leaves the files of the sequential run.

Takes the build directory. The sequential run is started without `reprise`, so no file server is involved.
FILE_PROGRAM_SEEDS lists other seeds.
"""

import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from typing import Any

from comparison_test import FAULTS, PARALLEL_OPTIONS, Run
from deployment import (STALL_TIMEOUT_SECONDS, BridgedNetwork, list_descendants, print_processes, send_signal,
                        wait_for_status_change)

SEEDS = os.environ.get("FILE_PROGRAM_SEEDS", "1").split()
MACHINE_COUNT = 5


def create_inputs(directory: Path) -> None:
    for name in ["f0", "f1", "d0/f0", "d0/f2", "d0/d1/f3", "d1/f1", "table"]:
        (directory / "data" / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / "data" / name).write_text(f"the original {name}\n")


def read_tree(directory: Path) -> dict[str, bytes | str]:
    """Leaves out the run directory and standard output."""
    paths = [path for path in directory.rglob("*") if path.relative_to(directory).parts[0] not in ("run", "stdout")]
    return {str(path.relative_to(directory)):
            f"link to {path.readlink()}" if path.is_symlink() else "directory" if path.is_dir()
            else b"%o: %b" % (path.stat().st_mode, path.read_bytes())
            for path in paths}


class Machines:
    """One `reprise node` in each network namespace, with a working directory of its own. One is a spare."""

    def __init__(self, reprise: str, directories: list[Path], program: list[str]) -> None:
        self.reprise = reprise
        self.directories = directories
        self.network = BridgedNetwork(len(directories))
        self.secret = tempfile.NamedTemporaryFile("w")
        print(secrets.token_hex(), file=self.secret, flush=True)
        self.program = program
        self.processes = [self.start_machine(index) for index in range(len(directories))]

    def start_machine(self, index: int, *options: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [*self.network.get_wrapper(index), self.reprise, "node", "--hosts", ",".join(self.network.hosts),
             "--secret-file", self.secret.name, "--run-directory", "run", "--spares", "1", *PARALLEL_OPTIONS[2:],
             "--index", str(index), *options, "--", *self.program],
            cwd=self.directories[index], stdout=subprocess.DEVNULL)

    def restart_machines(self, *options: str) -> None:
        """Starts the killed machines again, with their disks."""
        self.processes = [process if process.poll() is None else self.start_machine(index, *options)
                          for index, process in enumerate(self.processes)]

    def find_coordinator(self) -> tuple[int, Any]:
        """Returns the index and the status of the node that has had rank 0 in the latest epoch."""
        results = [subprocess.run([self.reprise, "status", "--json", "--run-directory", directory / "run"],
                                  capture_output=True, check=False) for directory in self.directories]
        statuses = [json.loads(result.stdout) for result in results if result.returncode == 0]
        return max(((node["index"], status) for status in statuses for node in status["nodes"] if node["rank"] == 0),
                   key=lambda entry: (entry[1]["epoch"], entry[1]["last_acknowledged_position"]),
                   default=(0, {"last_acknowledged_position": 0}))

    def kill_coordinator_after(self, position: int) -> int:
        """Waits for a checkpoint after `position`, and returns its position."""
        def has_checkpoint() -> bool:
            index, status = self.find_coordinator()
            return bool(status["last_acknowledged_position"] > position and self.processes[index].poll() is None)

        if not wait_for_status_change(has_checkpoint, [directory / "run" for directory in self.directories]):
            raise TimeoutError(f"no running coordinator has a checkpoint after {position}")
        index, status = self.find_coordinator()
        self.kill_machine(index)
        return int(status["last_acknowledged_position"])

    def kill_machine(self, index: int) -> None:
        process = self.processes[index]
        if process.poll() is None:
            send_signal([process.pid, *list_descendants(process.pid)], signal.SIGKILL)
        process.wait()

    def print_state(self) -> None:
        """The time of the last checkpoint tells a stall from a slow run."""
        for process, directory in zip(self.processes, self.directories):
            print(f"exit status {process.poll()} in {directory}:", flush=True)
            subprocess.run([self.reprise, "status", "--run-directory", directory / "run"], check=False)
        print_processes()

    def close(self) -> None:
        for index in range(len(self.processes)):
            self.kill_machine(index)
        self.secret.close()
        for holder in self.network.holders:
            holder.communicate()


class OutsideTasksTest(unittest.TestCase):
    build_directory: Path
    parent_directory: str
    reprise: str

    def create_directory(self) -> Path:
        directory = Path(tempfile.mkdtemp(dir=self.parent_directory))
        create_inputs(directory)
        return directory

    def run_sequentially(self, program: list[str], directory: Path) -> Path:
        options = ["--synchronous", "--task-us", "0"] if "--seed" in program else []
        with (directory / "stdout").open("w") as output_file:
            subprocess.run(program + options, cwd=directory, stdout=output_file, check=True)
        return directory

    def get_file_program(self, seed: str, *options: str) -> list[str]:
        """The run itself must create the hard links of the inputs to which it writes."""
        script = 'ln data/f0 data/d1/f3 && ln data/d0/f0 data/f2 && ln data/d0/f0 unused-link && exec "$0" "$@"'
        program = str(self.build_directory / "test-bin/file_program")
        return ["sh", "-c", script, program, "--seed", seed, "--steps", "1000", *options]

    def compare_local_runs(self, program: list[str], run_parent: str = "", is_second_job: bool = False) -> None:
        """Runs `program` until it has met every fault."""
        def prepare_directory() -> Path:
            return self.run_sequentially(program, self.create_directory()) if is_second_job else self.create_directory()

        expected = self.run_sequentially(program, prepare_directory())
        faults = [*FAULTS, (0, True, signal.SIGSTOP)]
        while faults:
            directory = prepare_directory()
            if run_parent:
                (directory / "run").symlink_to(self.enterContext(tempfile.TemporaryDirectory(dir=run_parent)))
            run = Run(self.reprise, directory, [*PARALLEL_OPTIONS, "--spares", "1", "--overwrite"], program)
            self.addCleanup(run.process.kill)
            run.inject_faults(faults)
            self.assertEqual(run.process.wait(STALL_TIMEOUT_SECONDS), 0, directory)
            if run_parent:
                shutil.rmtree(next(directory.glob(".reprise-files-*")))  # The journal stays on this file system.
            outputs = [(path / "stdout").read_text().split("\n") for path in (directory, expected)]
            for line, expected_line in zip(*outputs):
                self.assertEqual(line, expected_line, directory)
            self.assertEqual(read_tree(directory).items() ^ read_tree(expected).items(), set())

    def compare_run_on_machines(self, program: list[str], do_machines_return: bool = False) -> None:
        """Two coordinators are lost with their disks, or return with them, the second after a total outage."""
        expected = self.run_sequentially(program, self.create_directory())
        try:
            machines = Machines(self.reprise, [self.create_directory() for _ in range(MACHINE_COUNT)], program)
        except PermissionError as error:
            self.skipTest(str(error))
        self.addCleanup(machines.close)
        try:
            position = machines.kill_coordinator_after(0)
            if do_machines_return:
                machines.restart_machines()
                position += 1500  # The first coordinator's journal falls this many tasks behind.
            machines.kill_coordinator_after(position)
            if do_machines_return:
                for index in range(MACHINE_COUNT):
                    machines.kill_machine(index)
                machines.restart_machines("--resume")
            exit_statuses = [process.wait(STALL_TIMEOUT_SECONDS) for process in machines.processes]
        except (TimeoutError, subprocess.TimeoutExpired):
            machines.print_state()
            raise
        self.assertEqual(exit_statuses.count(0), MACHINE_COUNT - (0 if do_machines_return else 2), exit_statuses)
        directory = machines.directories[machines.find_coordinator()[0]]
        self.assertEqual(read_tree(directory).items() ^ read_tree(expected).items(), set())

    def test_on_shared_files(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.compare_local_runs(self.get_file_program(seed, "--read-outputs"))

    def test_with_the_run_directory_elsewhere(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.compare_local_runs(self.get_file_program(seed), run_parent="/dev/shm")

    def test_on_separate_disks(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.compare_run_on_machines(self.get_file_program(seed))

    def test_with_former_coordinators(self) -> None:
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.compare_run_on_machines(self.get_file_program(seed), do_machines_return=True)

    def test_for_fortran_files(self) -> None:
        program = [str(self.build_directory / "bin/history"), "40000"]
        self.compare_local_runs(program, is_second_job=True)
        self.compare_run_on_machines(program)


if __name__ == "__main__":
    OutsideTasksTest.build_directory = Path(sys.argv.pop(1)).resolve()
    OutsideTasksTest.reprise = str(OutsideTasksTest.build_directory / "bin/reprise")
    OutsideTasksTest.parent_directory = tempfile.mkdtemp(prefix="reprise-promises-")
    if not unittest.main(exit=False).result.wasSuccessful():
        sys.exit(f"the runs are in {OutsideTasksTest.parent_directory}")
    shutil.rmtree(OutsideTasksTest.parent_directory)
