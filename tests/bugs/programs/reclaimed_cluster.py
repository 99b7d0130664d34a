"""A run of sized_model.cpp on machines that a cloud reclaims: SIGTERM first, and later the loss of machine and disk."""

import os
import shutil
import signal
import time
from collections.abc import Sequence

from harness.processes import kill_all, poll_until, run_checked, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario


class ReclaimedCluster(Cluster):
    def __init__(self, scenario: Scenario, machine_count: int, model_arguments: Sequence[object]) -> None:
        super().__init__(scenario, machine_count)
        for index in range(machine_count):  # On tmpfs, the load of the real disk does not affect the timing.
            run_checked("mount", "-t", "tmpfs", "tmpfs", self.get_disk(index))
            (self.get_disk(index) / "work").mkdir()
        self.gate_path = scenario.directory / "gate"
        os.environ["REPRISE_DIRECT_PATHS"] = str(self.gate_path)
        self.command = [scenario.build_program("sized_model.cpp", "-O2"), *model_arguments]
        self.gate_path.touch()
        self.expected_lines, _ = scenario.run_reference(self.command)
        self.gate_path.unlink()
        self.capped_indices: list[int] = []

    def wait_for_checkpoint(self, min_position: int = 1) -> None:
        wait_until(lambda: self.get_checkpoint_position() >= min_position, f"a checkpoint at task {min_position}", 60)

    def cap_links(self, rate: str) -> None:
        """Limits both directions of the link of every machine."""
        self.capped_indices = list(range(self.node_count))
        limit = ["root", "tbf", "rate", rate, "burst", "64kb", "latency", "50ms"]
        for index in self.capped_indices:
            run_checked("tc", "-n", f"node{index}", "qdisc", "replace", "dev", "eth0", *limit)
            run_checked("tc", "qdisc", "replace", "dev", f"port{index}", *limit)

    def uncap_links(self) -> None:
        while self.capped_indices:
            index = self.capped_indices.pop()
            run_checked("tc", "-n", f"node{index}", "qdisc", "del", "dev", "eth0", "root")
            run_checked("tc", "qdisc", "del", "dev", f"port{index}", "root")

    def reclaim_machines(self, indices: Sequence[int], notice_seconds: float, gap_seconds: float = 0) -> dict[int, str]:
        """Sends SIGTERM `gap_seconds` apart. A machine is lost when its agent exits, or `notice_seconds` after its
        signal.

        Returns a description of each exit.
        """
        start_time, exits, signalled_indices = time.monotonic(), {}, set()
        while len(exits) < len(indices):
            for order, index in enumerate(indices):
                seconds = time.monotonic() - start_time - order * gap_seconds
                if seconds < 0 or index in exits:
                    continue
                agent = self.agents[index]
                if index not in signalled_indices:
                    signalled_indices.add(index)
                    agent.send_signal(signal.SIGTERM)
                if agent.poll() is not None or seconds > notice_seconds:
                    kill_all([self.agents.pop(index)])
                    exits[index] = f"status {agent.poll()} after {seconds:.0f} s"
                    self.network.set_link_state(index, "down")
                    shutil.rmtree(self.get_disk(index) / "run")
            time.sleep(0.05)
        return exits

    def get_message(self) -> str:
        status = self.query_status(min(self.agents))
        return f"{status['state']}: {status['message'][:200]}"

    def finish_run(self, timeout_seconds: float) -> tuple[bool, str]:
        """Returns whether the remaining machines produce the sequential result, and a description."""
        self.uncap_links()
        self.gate_path.touch()
        poll_until(lambda: all(agent.poll() is not None for agent in self.agents.values()), timeout_seconds)
        message, statuses = self.get_message(), {agent.poll() for agent in self.agents.values()}
        is_exact = statuses == {0} and list(dict.fromkeys(self.read_lines())) == self.expected_lines
        return is_exact, f"the statuses {statuses}, {message}"
