"""A run of gated_model.cpp on four machines with separate disks, the last of which may lack the input."""

import os

from harness.machines import mount_disk
from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import AGENT_PORT, Scenario
from harness.verdict import Outcome, select_outcome


class UnequalCluster(Cluster):
    def __init__(self, scenario: Scenario, listed_count: int, *options: object) -> None:
        """Returns after the first checkpoint of the machines that are in --hosts."""
        super().__init__(scenario, 4, {"seed.txt": "7\n"})
        self.listed_count = listed_count
        self.options = ["--checkpoint-interval", 0.5, *options]
        self.gate_path = scenario.directory / "gate"
        os.environ["REPRISE_DIRECT_PATHS"] = str(self.gate_path)
        self.command = [scenario.build_program("gated_model.cpp", "-DBUILD_NUMBER=1")]
        self.gate_path.touch()
        self.expected_lines, _ = scenario.run_reference(self.command, {"seed.txt": "7\n"})
        self.gate_path.unlink()
        self.input_path = self.get_working_directory(3) / "seed.txt"
        if not scenario.is_control:
            self.input_path.unlink()
        for index in range(listed_count):
            self.start_node(index, self.options, self.command)
        wait_until(self.get_checkpoint_position, "the first checkpoint")

    def format_command(self, index: int, subcommand: str) -> list[object]:
        options = self.scenario.get_node_arguments(self.network.hosts[: self.listed_count], index)
        if index >= self.listed_count:
            options = ["--join", f"{self.network.hosts[0]}:{AGENT_PORT}", "--port", AGENT_PORT]
            options += ["--secret-file", self.scenario.secret_path]
        prefix = mount_disk(self.get_disk(index), self.mount_point, self.mount_point / "work")
        words = [*self.network.get_command_prefix(index), *prefix, self.scenario.reprise, subcommand, *options]
        return [*words, "--run-directory", self.mount_point / "run"]

    def finish_run(self) -> Outcome:
        self.gate_path.touch()
        status = self.wait_for_exit()
        return select_outcome(status == 0 and self.read_lines() == self.expected_lines, status)
