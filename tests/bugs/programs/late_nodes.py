"""A run on separate disks that ends while some of its nodes are absent."""

import os

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked, wait_for_all, wait_until
from harness.scenario import Scenario
from harness.verdict import Verdict

EXIT_TIMEOUT_SECONDS = 60


class GatedMachines(NetworkMachines):
    def __init__(self, scenario: Scenario, count: int) -> None:
        """Starts the run, and waits until all nodes have its first checkpoint."""
        super().__init__(scenario, count)
        self.gate_path = scenario.directory / "gate"
        os.environ["REPRISE_DIRECT_PATHS"] = str(self.gate_path)
        self.command = [scenario.build_program("gated_end.cpp")]
        for index in range(count):
            self.restart_node(index)
        indices = range(count)
        wait_until(
            lambda: all(self.read_status(index)["last_acknowledged_position"] for index in indices), "a checkpoint", 90
        )

    def restart_node(self, index: int, *options: object) -> None:
        self.start_node(index, ["--workers", 1, "--failure-timeout", 2, *options], self.command)

    def finish_run(self, indices: list[int]) -> None:
        self.gate_path.touch()
        statuses = wait_for_all([self.agents[index] for index in indices], 90)
        require(set(statuses) == {0}, f"the run has ended with the statuses {statuses}")

    def list_processes(self) -> list[str]:
        return "".join(run_checked("ip", "netns", "pids", f"node{index}") for index in range(self.count)).split()

    def check_exits(self, indices: list[int]) -> Verdict:
        poll_until(lambda: not self.list_processes(), EXIT_TIMEOUT_SECONDS, 0.5)
        actual = [self.agents[index].poll(1) for index in indices], self.list_processes()
        return actual == ([143] * len(indices), []), "status 143, and no process left", actual
