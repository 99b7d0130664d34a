"""Invocations of programs/file_operations.cpp on separate disks, one of which loses the machine of rank 0.

That happens at the first operation "barrier", unless the scenario is the control.
"""

import os
from collections.abc import Sequence

from .processes import require, wait_until
from .runs import Cluster, format_outcome
from .scenario import Scenario
from .trees import InitialFiles

TIMEOUT_SECONDS = 100


class TakeoverRun:
    def __init__(self, scenario: Scenario, files: InitialFiles = None) -> None:
        self.program = scenario.build_program("file_operations.cpp")
        self.cluster = Cluster(scenario, 4, files)
        self.is_control = scenario.is_control
        self.barrier_directory = scenario.create_directory("barrier")
        os.environ["REPRISE_DIRECT_PATHS"] = str(self.barrier_directory)

    def run_operations(self, options: str, operations: Sequence[str]) -> str:
        """Returns the status and the last line that this invocation has printed."""
        cluster = self.cluster
        line_count = len(cluster.read_lines())
        cluster.start_nodes(options.split(), [self.program, 0, *operations])
        if "barrier" in operations and not (self.barrier_directory / "open").exists():
            wait_until((self.barrier_directory / "reached").exists, "the barrier", TIMEOUT_SECONDS)
            if not self.is_control:
                cluster.kill_node(cluster.find_coordinator())
            (self.barrier_directory / "open").touch()
        status = cluster.wait_for_exit(TIMEOUT_SECONDS)
        return format_outcome(cluster, status, "".join(cluster.read_lines()[line_count:][-1:]))

    def complete_operations(self, options: str, operations: Sequence[str]) -> None:
        outcome = self.run_operations(options, operations)
        require(outcome.startswith("status 0"), f"an earlier invocation gave {outcome}")
