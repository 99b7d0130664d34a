"""Runs of programs/set_up_inputs.py, whose files change while it runs."""

import os
import time

from .network import Network
from .processes import run_checked, wait_until
from .runs import Cluster, LocalRun
from .scenario import PYTHON, Scenario

FILES = {"table.txt": "1", "rows.txt": "r1r2", "namelist.txt": "n1", "case/a": "", "delivery/day-1": "1"}
OPTIONS = ["--placement", "static", "--standby", "off"]
# An agent notes a closed input within 3 s.
CLOSURE_SECONDS = 4


class SetUpRun:
    def __init__(self, scenario: Scenario, network: Network | None, is_shared: bool = False) -> None:
        """With a `network`, the run has three machines and a spare."""
        self.gates = scenario.create_directory(scenario.create_unique_path("gates"))
        os.environ["REPRISE_DIRECT_PATHS"] = str(self.gates)
        command = [PYTHON, scenario.copy_source("set_up_inputs.py")]
        self.run: LocalRun | Cluster
        if network:
            self.run = Cluster(scenario, 4, FILES, is_working_directory_shared=is_shared, network=network)
            self.run.start_nodes([*OPTIONS, "--spares", 1], command)
            self.directories = {self.run.get_working_directory(index) for index in range(4)}
        else:
            self.run = LocalRun(scenario, FILES)
            self.run.start_launcher([*OPTIONS, "--nodes", 3], command)
            self.directories = {self.run.working_directory}
        self.wait_for_steps(2)
        time.sleep(CLOSURE_SECONDS)
        self.wait_for_steps(2)

    def has_ended(self) -> bool:
        processes = self.run.agents.values() if isinstance(self.run, Cluster) else [self.run.launcher]
        return any(process.poll() is not None for process in processes)

    def wait_for_steps(self, count: int) -> None:
        end = len(self.run.read_lines()) + count
        wait_until(lambda: len(self.run.read_lines()) >= end or self.has_ended(), "a step", 60)

    def change_files(self, script: str) -> None:
        for directory in self.directories:
            run_checked("sh", "-ec", f"cd {directory}; {script}")

    def inject_fault(self, node_index: int) -> None:
        if isinstance(self.run, Cluster):
            self.run.kill_node(node_index)
        else:
            self.run.kill_program(node_index)
        self.wait_for_steps(4)

    def finish_run(self) -> int | None:
        (self.gates / "finish").touch()
        return self.run.wait_for_exit()
