"""A run of stencil_model.cpp on machines that can be degraded, and the measurement of its progress."""

import os
import signal
import struct
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.machines import NetworkMachines, mount_disk
from harness.processes import Process, poll_until, require, run_checked, wait_until
from harness.scenario import Scenario
from harness.trees import read_text
from harness.verdict import Verdict

TASK_MICROSECONDS = 4000
TASK_TABLE, SYNC_TABLE = Path("/dev/shm/task-microseconds"), Path("/dev/shm/sync-microseconds")


@dataclass
class Progress:
    """What a run has achieved in an interval."""

    seconds: float
    step_count: int
    checkpoint_count: int
    epoch_count: int
    longest_stall_seconds: float
    longest_checkpoint_gap_seconds: float

    @property
    def step_rate(self) -> float:
        return self.step_count / self.seconds

    def __str__(self) -> str:
        return (
            f"{self.step_rate:.1f} steps/s, {self.checkpoint_count} checkpoints and {self.epoch_count} new epochs "
            f"in {self.seconds:.0f} s"
        )


def write_table(path: Path, indices: Iterable[int], value: int) -> None:
    with open(path, "r+b", buffering=0) as table:
        for index in indices:
            os.pwrite(table.fileno(), struct.pack("I", value), 4 * index)


class DegradedRun(NetworkMachines):
    """`reprise node` on `active_count` + `spare_count` machines, with one row of 8 tiles for each active node."""

    def __init__(
        self,
        scenario: Scenario,
        active_count: int,
        spare_count: int,
        step_count: int = 4000,
        tile_size: int = 4096,
        halo_size: int = 512,
        row_distances: Sequence[int] = (1,),
        domains: Sequence[str] = (),
        options: Sequence[object] = (),
    ) -> None:
        # On tmpfs, the load of the real disk does not affect the measurements.
        for index in range(active_count + spare_count):
            run_checked("mount", "-t", "tmpfs", "tmpfs", scenario.create_directory(f"machine-{index}"))
        super().__init__(scenario, active_count + spare_count)
        model = scenario.build_program("stencil_model.cpp", "-O2")
        self.command = [model, step_count, active_count, tile_size, halo_size, *row_distances]
        self.library = scenario.build_program("slow_disk.c", "-shared", "-fPIC", is_linked_with_reprise=False)
        self.options = ["--quiet", "--workers", 1, "--spares", spare_count, *options]
        self.domains = domains
        self.output_path = scenario.directory / "output"
        self.start_time = time.monotonic()
        self.capped_machines: set[int] = set()
        self.filtered_machines: set[int] = set()
        self.file_system_client: Process | None = None
        for path in (TASK_TABLE, SYNC_TABLE):
            path.write_bytes(bytes(4096))
        self.set_task_time(range(self.count), TASK_MICROSECONDS)

    def mount_shared_directory(self, client_index: int) -> Path:
        """Mounts one directory on all machines, and returns its path there. Machine `client_index` uses bindfs."""
        server_directory = self.scenario.create_directory("file-server")
        run_checked("mount", "-t", "tmpfs", "tmpfs", server_directory)
        for index, disk in enumerate(self.disks):
            (disk / "shared").mkdir()
            if index != client_index:
                run_checked("mount", "--bind", server_directory, disk / "shared")
        target = self.disks[client_index] / "shared"
        options = ["-f", "--multithreaded", "-o", "attr_timeout=0,entry_timeout=0,negative_timeout=0"]
        self.file_system_client = self.scenario.start_process(["bindfs", *options, server_directory, target])
        wait_until(lambda: os.path.ismount(target), "the mount of bindfs")
        (self.mount_point / "shared").symlink_to(server_directory)  # For the sequential run.
        return self.mount_point / "shared"

    def hang_shared_directory(self) -> None:
        """Blocks every access of the machine that uses bindfs, as a hard NFS mount does that has lost its server."""
        self.file_system_client.send_signal(signal.SIGSTOP)

    def format_prefix(self, index: int) -> list[object]:
        return [*self.get_command_prefix(index), *mount_disk(self.disks[index], self.mount_point, self.mount_point)]

    def start_agent(self, index: int, *options: object) -> None:
        words = [*self.format_prefix(index), "env", f"MACHINE_INDEX={index}", f"LD_PRELOAD={self.library}"]
        words += [self.scenario.reprise, "node", *self.scenario.get_node_arguments(self.hosts, index)]
        words += ["--run-directory", "run", *self.options, *options]
        words += ["--failure-domain", self.domains[index]] if self.domains else []
        with open(self.output_path, "ab") as output:
            self.agents[index] = self.scenario.start_process(
                [*words, "--", *self.command], name=f"node-{index}", stdout=output
            )

    def start_command(self, index: int, *words: object) -> Process:
        """Starts an operator's command on machine `index`."""
        return self.scenario.start_process(
            [*self.format_prefix(index), self.scenario.reprise, *words, "--run-directory", "run"]
        )

    def start_and_measure(self, seconds: float = 8) -> Progress:
        """Starts all nodes, and returns the undisturbed progress after the first checkpoint."""
        for index in range(self.count):
            self.start_agent(index)
        wait_until(lambda: self.get_acknowledged_position() > 0 and self.read_step() > 0, "a checkpoint", 60)
        progress = self.measure_progress(seconds)
        require(progress.step_count > 0 and progress.epoch_count == 0, f"the undisturbed run had {progress}")
        return progress

    def read_lines(self) -> list[str]:
        """Omits repeated lines, which the documented limit allows when the coordinator is cut off."""
        return list(dict.fromkeys(read_text(self.output_path).split("\n")[:-1]))

    def read_step(self) -> int:
        return 10 * len(self.read_lines())

    def read_newest_status(self) -> dict[str, Any]:
        statuses = map(self.read_status, range(self.count))
        return max(statuses, key=lambda status: (status["epoch"], status["last_acknowledged_position"]))

    def measure_progress(self, seconds: float, update_fault: Callable[[float], object] | None = None) -> Progress:
        """Calls `update_fault` with the elapsed seconds about 5 times a second."""
        start_time = step_time = checkpoint_time = report_time = time.monotonic()
        first_step = step = self.read_step()
        first_epoch, position = self.read_newest_status()["epoch"], self.get_acknowledged_position()
        checkpoint_count, longest_stall, longest_gap = 0, 0.0, 0.0
        while (now := time.monotonic()) < start_time + seconds:
            if update_fault:
                update_fault(now - start_time)
            time.sleep(0.2)
            status = self.read_newest_status()
            longest_stall, longest_gap = max(longest_stall, now - step_time), max(longest_gap, now - checkpoint_time)
            if self.read_step() > step:
                step, step_time = self.read_step(), now
            if status["last_acknowledged_position"] > position:
                position, checkpoint_time = status["last_acknowledged_position"], now
                checkpoint_count += 1
            if now >= report_time + 5:
                report_time = now
                print(
                    f"{now - self.start_time:4.0f} s: step {step}, checkpoint at task {position},",
                    f"epoch {status['epoch']}",
                    f"on {status['workers']}, spares {status['spares']}, {status['state']} {status['message'][:150]}",
                    flush=True,
                )
        epoch_count = self.read_newest_status()["epoch"] - first_epoch
        return Progress(now - start_time, step - first_step, checkpoint_count, epoch_count, longest_stall, longest_gap)

    def set_task_time(self, indices: Iterable[int], microseconds: int) -> None:
        write_table(TASK_TABLE, indices, microseconds)

    def set_sync_time(self, indices: Iterable[int], seconds: float) -> None:
        write_table(SYNC_TABLE, indices, int(seconds * 1e6))

    def cap_link(self, index: int, rate: str, queue_time: str = "400ms") -> None:
        """Limits both directions of the link of machine `index`."""
        self.capped_machines.add(index)
        for prefix, device in ((["-n", f"node{index}"], "eth0"), ([], f"port{index}")):
            limit = ["tbf", "rate", rate, "burst", "16kb", "latency", queue_time]
            run_checked("tc", *prefix, "qdisc", "replace", "dev", device, "root", *limit)

    def drop_packets(self, index: int, condition: str | None) -> None:
        """Machine `index` drops the incoming packets that match the nftables `condition`, or none."""
        self.filtered_machines.add(index)
        rule = f"iifname eth0 {condition} drop;" if condition is not None else ""
        script = (
            f"flush ruleset\ntable ip faults {{\nchain input {{\ntype filter hook input priority 0;\n{rule}\n}}\n}}\n"
        )
        run_checked(*self.get_command_prefix(index), "nft", "-f", "-", input_text=script)

    def format_sources(self, indices: Iterable[int]) -> str:
        return "ip saddr { " + ", ".join(self.hosts[index] for index in indices) + " }"

    def lose_sent_packets(self, index: int, percent: int) -> None:
        for other in set(range(self.count)) - {index}:
            self.drop_packets(other, f"{self.format_sources([index])} numgen random mod 100 < {percent}")

    def block_direction(self, senders: Sequence[int], receivers: Iterable[int]) -> None:
        for index in receivers:
            self.drop_packets(index, self.format_sources(senders))

    def cut_groups(self, first_group: Sequence[int], second_group: Sequence[int]) -> None:
        self.block_direction(first_group, second_group)
        self.block_direction(second_group, first_group)

    def remove_faults(self) -> None:
        for index in self.capped_machines:
            run_checked("tc", "-n", f"node{index}", "qdisc", "del", "dev", "eth0", "root")
            run_checked("tc", "qdisc", "del", "dev", f"port{index}", "root")
        for index in list(self.filtered_machines):
            self.drop_packets(index, None)
        if self.file_system_client:
            self.file_system_client.send_signal(signal.SIGCONT)
        self.capped_machines, self.filtered_machines = set(), set()
        self.set_sync_time(range(self.count), 0)
        self.set_task_time(range(self.count), TASK_MICROSECONDS)

    def list_causes(self) -> list[str]:
        """Returns the log lines that give the cause of an epoch, in order."""
        lines = [line for agent in self.agents.values() for line in agent.error.splitlines() if "; cause: " in line]
        return sorted(set(lines), key=lambda line: int(line.partition("epoch ")[2].split()[0]))

    def finish_run(self, is_promise_kept: bool, expected: str, actual: str) -> Verdict:
        """Ends all faults, lets the run finish without the tasks' sleep, and compares all lines with a sequential
        run."""
        self.remove_faults()
        self.set_task_time(range(self.count), 0)
        reference = self.scenario.start_process(self.command)
        agents = [agent for agent in self.agents.values() if agent.poll() is None]
        poll_until(
            lambda: self.read_step() == self.command[1] or all(agent.poll() is not None for agent in agents), 90, 0.2
        )
        poll_until(lambda: any(agent.poll() == 0 for agent in self.agents.values()), 20, 0.2)
        statuses = {agent.poll() for agent in self.agents.values()}
        require(reference.wait_for_exit(60).status == 0, "the sequential run failed")
        is_exact = (
            self.read_lines() == reference.output.splitlines() and 0 in statuses and statuses <= {0, 143, -9, None}
        )
        print(*(cause[:230] for cause in self.list_causes()[:12]), sep="\n")
        result = "the sequential result" if is_exact else f"{self.read_step()} steps with the statuses {statuses}"
        return is_promise_kept and is_exact, f"{expected}, and the sequential result", f"{actual}, and {result}"
