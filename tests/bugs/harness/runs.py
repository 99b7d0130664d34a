"""Runs with a working directory of their own, whose standard output accumulates over successive starts."""

import os
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .machines import mount_disk
from .network import Network
from .processes import Process, kill_all, list_process_tree, require, run_checked, wait_for_all, wait_until
from .scenario import Scenario, read_status
from .trees import InitialFiles, read_text, read_tree, write_tree

EXIT_TIMEOUT_SECONDS = 40


def select_error(text: str) -> str:
    """Returns the end of the last line of `text`."""
    return "".join(text.strip().splitlines()[-1:])[-260:]


class Run:
    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.directory = scenario.create_directory(scenario.create_unique_path("case"))

    def start_process(self, command: Sequence[object], cwd: Path | None = None) -> Process:
        with open(self.directory / "stdout", "ab") as output:
            return self.scenario.start_process(command, cwd, stdout=output)

    def read_lines(self) -> list[str]:
        return read_text(self.directory / "stdout").splitlines()

    def wait_for_line(self, start: str) -> None:
        wait_until(lambda: any(line.startswith(start) for line in self.read_lines()), f"the line '{start}'")


class LocalRun(Run):
    """`reprise run` on one machine."""

    launcher: Process

    def __init__(self, scenario: Scenario, files: InitialFiles = None) -> None:
        super().__init__(scenario)
        self.working_directory = scenario.create_directory(self.directory / "work")
        self.run_directory = self.directory / "run"
        write_tree(self.working_directory, files)

    def start_launcher(self, options: Sequence[object], command: Sequence[object]) -> None:
        words = [self.scenario.reprise, "run", "--quiet", "--workers", "1", "--run-directory", self.run_directory]
        self.launcher = self.start_process([*words, *options, "--", *command], self.working_directory)

    def wait_for_exit(self, timeout_seconds: float = EXIT_TIMEOUT_SECONDS) -> int | None:
        return self.launcher.wait_for_exit(timeout_seconds).status

    def run_to_end(
        self, options: Sequence[object], command: Sequence[object], timeout_seconds: float = EXIT_TIMEOUT_SECONDS
    ) -> int | None:
        self.start_launcher(options, command)
        return self.wait_for_exit(timeout_seconds)

    def run_subcommand(self, *words: str) -> Process:
        return self.scenario.run_reprise(*words, "--run-directory", self.run_directory, cwd=self.working_directory)

    def query_status(self) -> dict[str, Any]:
        return self.scenario.query_status(self.run_directory)

    def get_checkpoint_position(self) -> int:
        return int(self.query_status().get("last_acknowledged_position", 0))

    def read_error(self) -> str:
        return select_error(self.launcher.error)

    def read_files(self) -> dict[str, bytes]:
        return read_tree(self.working_directory)

    def kill_program(self, node_index: int) -> None:
        pid = self.query_status()["nodes"][node_index]["pid"]
        require(pid in list_process_tree(self.launcher.pid), f"node {node_index} has no running program")
        os.kill(pid, signal.SIGKILL)


class Cluster(Run):
    """`reprise node` on machines with a network namespace each, and with their own disks at one path."""

    def __init__(
        self,
        scenario: Scenario,
        node_count: int,
        files: InitialFiles = None,
        is_working_directory_shared: bool = False,
        is_one_device: bool = False,
        network: Network | None = None,
    ) -> None:
        """A shared working directory is a file system of its own, as with NFS, unless `is_one_device`.

        A case can create one `Network`, so its further clusters need that `network`.
        """
        super().__init__(scenario)
        self.network = network or Network(node_count)
        self.node_count = node_count
        self.agents: dict[int, Process] = {}
        self.mount_point = scenario.create_directory(self.directory / "disk")
        self.shared_directory = self.directory / "shared" if is_working_directory_shared else None
        if self.shared_directory and not is_one_device:
            self.shared_directory.mkdir()
            run_checked("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", self.shared_directory)
        for index in range(node_count):
            self.get_disk(index).mkdir()
            write_tree(scenario.create_directory(self.get_working_directory(index)), files)

    def get_disk(self, index: int) -> Path:
        return self.directory / f"disk-{index}"

    def get_working_directory(self, index: int) -> Path:
        return self.shared_directory or self.get_disk(index) / "work"

    def get_node_directory(self, index: int) -> Path:
        return self.get_disk(index) / f"run/node-{index}"

    def format_command(self, index: int, subcommand: str) -> list[object]:
        prefix = mount_disk(self.get_disk(index), self.mount_point, self.shared_directory or self.mount_point / "work")
        options = self.scenario.get_node_arguments(self.network.hosts, index)
        options += ["--run-directory", self.mount_point / "run"]
        return [*self.network.get_command_prefix(index), *prefix, self.scenario.reprise, subcommand, *options]

    def start_node(self, index: int, options: Sequence[object], command: Sequence[object]) -> None:
        words = [*self.format_command(index, "node"), "--quiet", "--workers", "1", *options, "--", *command]
        self.agents[index] = self.start_process(words)

    def start_nodes(self, options: Sequence[object], command: Sequence[object]) -> None:
        for index in range(self.node_count):
            self.start_node(index, options, command)

    def kill_node(self, index: int) -> None:
        kill_all([self.agents.pop(index)])

    def read_lines_after_takeover(self, last_line: str) -> list[str]:
        """Omits one immediate repeat of `last_line`, which the killed coordinator may not have recorded."""
        lines = self.read_lines()
        if last_line in lines and lines[(index := lines.index(last_line)) + 1:][:1] == [last_line]:
            del lines[index]
        return lines

    def wait_for_exit(self, timeout_seconds: float = EXIT_TIMEOUT_SECONDS) -> int | None:
        """Returns 0 if all running nodes exit with status 0, and otherwise another node's status."""
        return next((status for status in wait_for_all(self.agents.values(), timeout_seconds) if status != 0), 0)

    def run_to_end(
        self, options: Sequence[object], command: Sequence[object], timeout_seconds: float = EXIT_TIMEOUT_SECONDS
    ) -> int | None:
        self.start_nodes(options, command)
        return self.wait_for_exit(timeout_seconds)

    def collect_outputs(self) -> int | None:
        commands = [self.format_command(index, "collect") for index in range(self.node_count)]
        processes = [self.scenario.start_process(command, stderr=subprocess.STDOUT) for command in commands]
        return wait_for_all(processes, EXIT_TIMEOUT_SECONDS)[0]

    def query_status(self, index: int) -> dict[str, Any]:
        return read_status(self.get_node_directory(index))

    def get_checkpoint_position(self, index: int = 0) -> int:
        return int(self.query_status(index)["last_acknowledged_position"])

    def find_coordinator(self) -> int:
        """Returns the index of the node that has rank 0 in the newest epoch that a running or exited agent knows."""
        status = max(map(self.query_status, self.agents), key=lambda status: int(status["epoch"]))
        indices = [node["index"] for node in status.get("nodes", []) if node["rank"] == 0] or status["workers"]
        require(indices, f"no node has rank 0 in the status {status}")
        return int(indices[0])

    def read_log(self, index: int) -> str:
        return read_text(self.get_node_directory(index) / "reprise.log")

    def read_error(self) -> str:
        return next(filter(None, (select_error(self.agents[index].error) for index in sorted(self.agents))), "")

    def read_files(self, index: int) -> dict[str, bytes]:
        return read_tree(self.get_working_directory(index))


def format_outcome(run: LocalRun | Cluster, status: int | None, text: object) -> str:
    return f"status 0, {text}" if status == 0 else f"status {status} ({run.read_error()})"
