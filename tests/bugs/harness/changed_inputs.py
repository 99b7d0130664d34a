"""Runs of programs/input_uses.py on three nodes, whose inputs change after step 3. Node 2 then fails.

The control changes nothing.
"""

import dataclasses
import os
import signal
from collections.abc import Sequence
from pathlib import Path

from .processes import Process, kill_all, run_checked, wait_for_all, wait_until
from .scenario import PYTHON, Scenario
from .verdict import Verdict

TIMEOUT_SECONDS = 90
OPTIONS = ["--quiet", "--workers", "1", "--checkpoint-interval", "0", "--placement", "static"]


@dataclasses.dataclass
class Change:
    """The commands run in the working directory of node 0. Separate ones of the other nodes are beside it."""

    scope: str
    expression: str
    setup_command: str
    change_command: str
    value: int  # Of the expression before the change.
    refused_name: str = ""  # The input that a stop must name. If it is empty, the result must be exact.
    has_separate_directories: bool = False


class ChangedRun:
    def __init__(self, scenario: Scenario, change: Change, index: int, has_machines: bool) -> None:
        self.scenario, self.change = scenario, change
        self.directory = scenario.create_directory(f"change-{index}")
        self.run_command(change.setup_command)
        command = [PYTHON, scenario.directory / "input_uses.py", change.scope, change.expression]
        hosts = [f"127.0.{index + 1}.{node + 1}" for node in range(3)]
        self.processes: list[Process] = []
        for node in range(3 if has_machines else 1):
            words = ["node", *scenario.get_node_arguments(hosts, node)] if has_machines else ["run", "--nodes", 3]
            words += [*OPTIONS, "--run-directory", self.get_run_directory(node), "--", *command]
            self.processes.append(scenario.start_reprise(*words, cwd=self.create_working_directory(node)))

    def create_working_directory(self, node: int) -> Path:
        index = node if self.change.has_separate_directories else 0
        return self.scenario.create_directory(self.directory / f"work-{index}")

    def get_run_directory(self, node: int) -> Path:
        return self.directory / f"run-{node}"

    def run_command(self, command: str) -> None:
        run_checked("sh", "-ec", f"cd {self.create_working_directory(0)}; {command}")

    def inject_fault(self) -> None:
        wait_until(lambda: "step 3 " in self.processes[0].output, f"step 3 of {self.change}", TIMEOUT_SECONDS)
        if not self.scenario.is_control:
            self.run_command(self.change.change_command)
        if len(self.processes) == 1:
            self.scenario.signal_program(self.get_run_directory(0), 2, signal.SIGKILL)
        else:
            kill_all([self.processes.pop()])

    def describe_failure(self) -> str:
        """Returns an empty string if the run has the expected end."""
        statuses = set(wait_for_all(self.processes, TIMEOUT_SECONDS))
        lines, error = self.processes[0].output.splitlines(), "".join(process.error for process in self.processes)
        value, name = self.change.value, "" if self.scenario.is_control else self.change.refused_name
        expected_lines = [f"step {step} {value}" for step in (1, 2, 3)]
        if name:
            is_right = (statuses, lines) == ({1}, expected_lines) and f"{name} has changed" in error
        else:
            is_right = (statuses, lines) == ({0}, [*expected_lines, f"values {value} {value} {value}"])
        return "" if is_right else f"{self.change}: {statuses}, {lines[-1:]}, {error[-250:]}"


def check_changes(scenario: Scenario, changes: Sequence[Change], has_machines: bool) -> Verdict:
    """With `has_machines`, each node has its own `reprise node` and run directory, and node 2 loses its agent."""
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    scenario.copy_source("input_uses.py")
    runs = [ChangedRun(scenario, change, index, has_machines) for index, change in enumerate(changes)]
    for run in runs:
        run.inject_fault()
    marker.touch()
    failures = [failure for run in runs if (failure := run.describe_failure())]
    return not failures, "the first values, or a stop that names the input", failures
