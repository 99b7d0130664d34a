"""The hosts of a site, with sshd and optionally Slurm. Each has PID, mount, network and host-name namespaces."""

import json
import os
import signal
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from .processes import Process, list_children, run_checked, send_signal, wait_for_all, wait_until
from .scenario import Scenario
from .ssh import SshSetup

HOST_SCRIPT = """hostname "$1"; mount --bind "$2" "$3"; mount -t tmpfs shm /dev/shm; cd "$3"; echo ready
    while :; do sleep 1000 & wait; done"""
SLURM_SETTINGS = """ClusterName=test
SlurmctldHost=login
SlurmUser=root
StateSaveLocation={directory}/state
SlurmdSpoolDir={directory}/spool-%n
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/slurmd-%n.pid
SlurmctldLogFile={directory}/slurmctld.log
SlurmdLogFile={directory}/slurmd-%n.log
TmpFS=/dev/shm
MailProg=/bin/true
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0,sched_interval=1
AuthInfo=cred_expire=5
{settings}
NodeName=wave[1-{host_count}] CPUs=2
PartitionName=main Nodes=ALL Default=YES
"""


def run_shell(script: str, *arguments: object) -> str:
    return run_checked("sh", "-ec", script, "sh", *arguments)


def get_host_number(name: str) -> int:
    return int(name.removeprefix("wave"))


class Site:
    """The hosts are wave1 to waveN, and the case itself runs on `login`.

    eth0 is the management network, 192.0.2.0/24, and eth1 the data network, 198.51.100.0/24. Each host sees its own
    disk at the path of the working directory, unless `is_shared`.
    """

    def __init__(self, scenario: Scenario, host_count: int, is_shared: bool = False) -> None:
        self.scenario = scenario
        self.names = [f"wave{number}" for number in range(1, host_count + 1)]
        self.disks = {
            name: Path.cwd() if is_shared else scenario.create_directory(f"disk-{name}") for name in self.names
        }
        self.init_pids: dict[str, int] = {}
        self.link_count = 0
        addresses = {name: f"192.0.2.{get_host_number(name)}" for name in self.names}
        self.ssh = SshSetup(scenario, {"login": "192.0.2.100", **addresses})
        run_shell(
            """hostname login
            ip link add switch0 address 02:00:00:00:00:64 up type bridge
            ip link add switch1 address 02:00:00:00:01:64 up type bridge
            ip address add 192.0.2.100/24 dev switch0"""
        )
        for name in self.names:
            self.start_host(name)

    def start_host(self, name: str) -> None:
        isolation = ["unshare", "--pid", "--kill-child", "--mount-proc", "--net", "--uts"]
        host = self.scenario.start_process(
            [*isolation, "sh", "-ec", HOST_SCRIPT, "sh", name, self.disks[name], Path.cwd()]
        )
        wait_until(lambda: "ready" in host.output, f"the namespaces of {name}")
        self.init_pids[name] = list_children(host.pid)[0]
        number = get_host_number(name)
        for network in (0, 1):
            self.link_count += 1
            run_shell(
                f"ip link add port{self.link_count} up master switch{network} type veth peer name eth{network} "
                f"address 02:00:00:00:0{network}:{number:02x} netns {self.init_pids[name]}"
            )
        script = f"""ip link set lo up; ip link set eth0 up; ip link set eth1 up
            ip address add 192.0.2.{number}/24 dev eth0; ip address add 198.51.100.{number}/24 dev eth1
            /usr/sbin/sshd -f {self.ssh.server_config_path}
            until ss -Hltn sport = 22 | grep -q .; do sleep 0.01; done"""
        self.run_on_host(name, script)

    def crash_host(self, name: str) -> None:
        """Removes the links first, so that no peer receives a FIN or RST."""
        self.run_on_host(name, "ip link delete eth0; ip link delete eth1")
        os.kill(self.init_pids.pop(name), signal.SIGKILL)

    def get_command_prefix(self, name: str) -> list[object]:
        if name == "login":
            return []
        return ["nsenter", "--mount", "--net", "--uts", "--pid", "--wd", "--target", self.init_pids[name]]

    def run_on_host(self, name: str, script: str) -> str:
        return run_checked(*self.get_command_prefix(name), "sh", "-ec", script)

    def start_on_host(self, name: str, *arguments: object) -> Process:
        return self.scenario.start_process([*self.get_command_prefix(name), *arguments])

    def send_signal(self, process: Process, signal_number: int) -> None:
        """Signals `process`, or the child of nsenter if it was started on a host."""
        if process.poll() is None:
            send_signal(list_children(process.pid) if process.program == "nsenter" else [process.pid], signal_number)

    def stop_commands(self, processes: Sequence[Process], timeout_seconds: float = 30) -> list[int | None]:
        for process in processes:
            self.send_signal(process, signal.SIGTERM)
        return wait_for_all(processes, timeout_seconds)

    def add_filter_rule(self, name: str, hook: str, rule: str) -> None:
        chain = f"add chain inet cut {hook} {{ type filter hook {hook} priority 0; }}"
        self.run_on_host(name, f"nft 'add table inet cut; {chain}; add rule inet cut {hook} {rule}'")

    def filter_packets(self, name: str, condition: str = "iifname != lo") -> None:
        """Drops the packets to `name` that match `condition`, and those of the reverse direction."""
        self.add_filter_rule(name, "input", f"{condition} drop")
        self.add_filter_rule(
            name, "output", condition.replace("iifname", "oifname").replace("saddr", "daddr") + " drop"
        )

    def reject_packets(self, name: str, source_address: str, action: str = "reject") -> None:
        self.add_filter_rule(name, "input", f"ip saddr {source_address} {action}")

    def remove_filter(self, name: str) -> None:
        self.run_on_host(name, "nft flush ruleset")

    def start_launcher(self, host: str, host_names: list[str], *arguments: object, command: str = "run") -> Process:
        return self.start_on_host(host, *self.ssh.format_launcher(host_names, command), *arguments)

    def start_nodes(
        self, host_names: list[str], *arguments: object, indices: Iterable[int] | None = None, command: str = "node"
    ) -> list[Process]:
        """The nodes use the data network."""
        addresses = [f"198.51.100.{get_host_number(name)}" for name in host_names]
        return [
            self.start_on_host(
                host_names[index],
                *[self.scenario.reprise, command, *self.scenario.get_node_arguments(addresses, index)],
                *["--run-directory", "run", *arguments],
            )
            for index in (range(len(host_names)) if indices is None else indices)
        ]

    def read_status(self, name: str = "login") -> dict[str, Any]:
        process = self.start_on_host(name, self.scenario.reprise, "status", "--json", "--run-directory", "run")
        return dict(json.loads(process.wait_for_exit().output or "{}"))

    def start_slurm(self, settings: str = "") -> None:
        directory = self.scenario.create_directory("slurm/state").parent
        os.environ["SLURM_CONF"] = str(directory / "slurm.conf")
        text = SLURM_SETTINGS.format(directory=directory, settings=settings, host_count=len(self.names))
        (directory / "slurm.conf").write_text(text)
        run_shell(
            """mkdir /run/munge
            /usr/sbin/mungekey --keyfile /run/munge/key
            /usr/sbin/munged --force --key-file /run/munge/key --log-file /run/munge/log --seed-file /run/munge/seed
            /usr/sbin/slurmctld -i"""
        )
        for name in self.names:
            self.run_on_host(name, "/usr/sbin/slurmd")
        wait_until(lambda: run_shell("sinfo --noheader -o '%D %t'") == f"{len(self.names)} idle\n", "idle Slurm nodes")
