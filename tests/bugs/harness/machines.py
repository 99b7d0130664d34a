"""Machines with separate disks, whose processes the case starts and stops itself."""

import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from .network import Network
from .processes import Process, kill_all, run_checked, wait_until
from .scenario import Scenario, list_loopback_hosts, read_status
from .ssh import SshSetup


def mount_disk(disk: Path, mount_point: Path, working_directory: Path) -> list[object]:
    """Returns the prefix of a command that sees `disk` at `mount_point`."""
    script = 'mount --rbind "$1" "$2"; cd "$3"; shift 3; exec "$@"'
    return ["unshare", "--mount", "sh", "-ec", script, "sh", disk, mount_point, working_directory]


class NetworkMachines(Network):
    """One network namespace and one disk for each `reprise node`."""

    def __init__(self, scenario: Scenario, count: int) -> None:
        super().__init__(count)
        self.scenario = scenario
        self.count = count
        self.agents: dict[int, Process] = {}
        self.disks = [scenario.create_directory(f"machine-{index}") for index in range(count)]
        self.mount_point = scenario.create_directory("machine")

    def start_node(self, index: int, options: Sequence[object], command: Sequence[object], name: str = "") -> None:
        """Writes to node-INDEX.stdout and node-INDEX.stderr, unless `name` is given."""
        prefix = [*self.get_command_prefix(index), *mount_disk(self.disks[index], self.mount_point, self.mount_point)]
        arguments = ["node", *self.scenario.get_node_arguments(self.hosts, index), "--run-directory", "run", *options]
        self.agents[index] = self.scenario.start_process(
            [*prefix, self.scenario.reprise, *arguments, "--", *command], name=name or f"node-{index}"
        )

    def kill_nodes(self, indices: Iterable[int]) -> None:
        kill_all([self.agents[index] for index in indices])

    def get_node_directory(self, index: int) -> Path:
        return self.disks[index] / f"run/node-{index}"

    def read_status(self, index: int) -> dict[str, Any]:
        return read_status(self.get_node_directory(index))

    def get_acknowledged_position(self) -> int:
        return int(max(self.read_status(index)["last_acknowledged_position"] for index in range(self.count)))

    def wait_for_next_checkpoint(self) -> None:
        """Waits until the status of every node has a later checkpoint than any has now."""
        position = self.get_acknowledged_position()
        wait_until(
            lambda: all(self.read_status(index)["last_acknowledged_position"] > position for index in self.agents),
            f"a checkpoint after task {position} in the status of every node",
        )


class LoopbackMachines:
    """Machines on loopback addresses. Each sees its own disk at the path of the working directory."""

    def __init__(self, scenario: Scenario, count: int) -> None:
        self.scenario = scenario
        self.hosts = list_loopback_hosts(count)
        self.disks = [scenario.create_directory(f"disk-{index}") for index in range(count)]

    def start_commands(self, command: str, *arguments: object, indices: Iterable[int] | None = None) -> list[Process]:
        return [
            self.scenario.start_process(
                [*mount_disk(self.disks[index], Path.cwd(), Path.cwd()), self.scenario.reprise, command]
                + [*self.scenario.get_node_arguments(self.hosts, index), "--run-directory", "run", *arguments]
            )
            for index in (range(len(self.hosts)) if indices is None else indices)
        ]


class SshHosts:
    """Hosts with an sshd each. Each sees its own disk at the path of the working directory."""

    def __init__(self, scenario: Scenario, names: Sequence[str]) -> None:
        self.scenario = scenario
        self.disks = {name: scenario.create_directory(f"disk-{name}") for name in names}
        addresses = {name: f"192.0.2.{index + 1}" for index, name in enumerate(names)}
        self.ssh = SshSetup(scenario, addresses)
        run_checked("ip", "link", "add", "eth0", "up", "type", "veth", "peer", "name", "eth1")
        for name, address in addresses.items():
            run_checked("ip", "address", "add", f"{address}/24", "dev", "eth0")
            options = ["-D", "-f", self.ssh.server_config_path, "-o", f"ListenAddress={address}"]
            self.start_on_host(name, "/usr/sbin/sshd", *options)
        wait_until(lambda: run_checked("ss", "-Hltn").count(":22 ") == len(names), "the sshd servers")

    def start_on_host(self, name: str, *arguments: object) -> Process:
        prefix = ["unshare", "--uts", "sh", "-ec", 'hostname "$0"; exec "$@"', name]
        return self.scenario.start_process([*prefix, *mount_disk(self.disks[name], Path.cwd(), Path.cwd()), *arguments])

    def start_launcher(self, launcher_host: str, host_names: list[str], *arguments: object) -> Process:
        return self.start_on_host(launcher_host, *self.ssh.format_launcher(host_names), *arguments)

    def erase_disk(self, name: str) -> None:
        for path in self.disks[name].iterdir():
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()
