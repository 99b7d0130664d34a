"""Machines for `reprise node` that come and go. Each has a network namespace, a host name and a disk of its own."""

import contextlib
import json
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from deployment import OBSERVER_PATH, STALL_TIMEOUT_SECONDS, BridgedNetwork, list_descendants, send_signal, wait_until
from driver_log import export_checkpoint

# Every machine sees its own directory at the same path, with the record and the disk in it.
MOUNT_SCRIPT = 'hostname "$1" && mount --bind "$2" "$3" && shift 3 && exec "$@"'


@dataclass(eq=False, repr=False)
class Machine:
    number: int  # Not the index of its node, which the run assigns at a join.
    host: str
    domain: str
    directory: Path
    host_options: list[str] = field(default_factory=list)
    observer: subprocess.Popen[bytes] | None = None

    def __repr__(self) -> str:
        return str(self.number)

    def is_running(self) -> bool:
        return self.observer is not None and self.observer.poll() is None

    def list_processes(self) -> dict[int, str]:
        """The agent comes first. The observer's own processes are left out."""
        descendants = list_descendants(self.observer.pid) if self.observer and self.is_running() else {}
        return {pid: command for pid, command in descendants.items()
                if " status --json" not in command and "observe_command.py" not in command}

    def get_node_index(self) -> int | None:
        return max((int(path.name[5:]) for path in self.directory.glob("disk/run/node-*")), default=None)

    def erase_disk(self) -> None:
        shutil.rmtree(self.directory / "disk", ignore_errors=True)

    def has_backup(self) -> bool:
        return (self.directory / "backup").exists()

    def save_backup(self) -> None:
        """The machine must be off. etcd's data do not outlive its process, and are large."""
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        for path in self.directory.glob("disk/run/node-*/etcd"):
            shutil.rmtree(path)
        subprocess.run(["cp", "--archive", self.directory / "disk", self.directory / "backup"], check=True)

    def restore_backup(self) -> None:
        self.erase_disk()
        (self.directory / "backup").rename(self.directory / "disk")


class MachinePool:
    """The first `listed_count` machines are in --hosts, and the others can join."""

    def __init__(self, directory: Path, build_directory: Path, listed_count: int, machine_count: int,
                 domain_count: int) -> None:
        self.network = BridgedNetwork(machine_count)
        self.reprise = str(build_directory / "bin/reprise")
        self.recorder = str(build_directory / "test-bin/promise_recorder")
        self.mount_point = directory / "machine"
        self.mount_point.mkdir()
        self.secret_path = directory / "secret"
        self.secret_path.touch(0o600)
        self.secret_path.write_text(secrets.token_hex())
        self.run_options: list[str] = []
        self.recorder_options: list[str] = []
        self.job_index = 0
        self.initial_case = directory / "initial-case"  # The working directory of a new disk.
        self.initial_case.mkdir()
        self.machines = [Machine(number, host, f"rack{number % domain_count}" if domain_count else "",
                                 directory / f"machine-{number}") for number, host in enumerate(self.network.hosts)]
        self.listed_machines = self.machines[:listed_count]
        for machine in self.machines:
            self.get_record_directory(machine).mkdir(parents=True)
            (machine.directory / "record").symlink_to(self.get_record_directory(machine).name)
            for name in ("outputs", "history.zarr", "series.txt"):
                (self.get_record_directory(machine) / name).symlink_to(f"../disk/case/{name}")
        for machine in self.listed_machines:
            machine.host_options = ["--hosts", ",".join(self.network.hosts[:listed_count]),
                                    "--index", str(machine.number)]

    def get_record_directory(self, machine: Machine) -> Path:
        return machine.directory / f"record-{machine.number}"

    def get_wrapper(self, machine: Machine) -> list[str]:
        return [*self.network.get_wrapper(machine.number), "unshare", "--mount", "--uts", "sh", "-c", MOUNT_SCRIPT,
                "sh", f"machine{machine.number}", str(machine.directory), str(self.mount_point)]

    def start_observer(self, machine: Machine, verb: str, *arguments: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            [*self.get_wrapper(machine), sys.executable, "-B", OBSERVER_PATH, f"--job={self.job_index}",
             "--working-directory", self.mount_point / "disk/case", "--worker-poll-seconds", "1",
             self.mount_point / "record", self.reprise, verb, "--secret-file", self.secret_path,
             "--run-directory", self.mount_point / "disk/run", *arguments])

    def start_node(self, machine: Machine, *options: str) -> None:
        if not (machine.directory / "disk/case").exists():
            shutil.copytree(self.initial_case, machine.directory / "disk/case")
        self.network.run_script(-1, f"ip link set port{machine.number} up")
        domain_options = ["--failure-domain", machine.domain] if machine.domain else []
        machine.observer = self.start_observer(
            machine, "node", *machine.host_options, *domain_options, *self.run_options, *options, "--", self.recorder,
            "--record-directory", str(self.mount_point / "record"), *self.recorder_options)

    def start_client(self, machine: Machine, verb: str, *arguments: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen([*self.get_wrapper(machine), "env", "--chdir", self.mount_point / "disk/case",
                                 self.reprise, verb, "--run-directory", self.mount_point / "disk/run", *arguments],
                                stderr=subprocess.PIPE)

    def collect_outputs(self, machines: list[Machine]) -> list[int]:
        """The first machine collects. Returns the exit statuses."""
        hosts = ",".join(machine.host for machine in machines)
        collectors = [self.start_observer(machine, "collect", "--hosts", hosts, "--index", str(index))
                      for index, machine in enumerate(machines)]
        return [collector.wait(STALL_TIMEOUT_SECONDS) for collector in collectors]

    def export_checkpoint(self, machines: list[Machine], name: str) -> list[list[int]] | str:
        """Exports from the disks of `machines`."""
        directory = self.mount_point.with_name("export")
        directory.mkdir()
        subprocess.run(["cp", "--archive", "--link", "--target-directory", directory,
                        *(machine.directory / f"disk/run/node-{machine.get_node_index()}" for machine in machines)],
                       check=True)
        fields = export_checkpoint(self.reprise, directory, name)
        shutil.rmtree(directory)
        return fields

    def kill_machines(self, machines: list[Machine], is_silent: bool = False) -> None:
        """A silent machine closes no connection, and answers no packet until it is started again."""
        pids = [pid for machine in machines for pid in machine.list_processes()]
        send_signal(pids, signal.SIGSTOP)
        for machine in machines if is_silent else []:
            self.network.run_script(-1, f"ip link set port{machine.number} down")
        send_signal(pids, signal.SIGKILL)
        for machine in machines:
            # A command that was still starting is not among `pids`.
            while not wait_until(lambda: not machine.is_running(), 1):
                send_signal(list(machine.list_processes()), signal.SIGKILL)

    def list_running_machines(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.is_running()]

    def read_status(self, machine: Machine) -> Any:
        result = subprocess.run([self.reprise, "status", "--json", "--run-directory", machine.directory / "disk/run"],
                                capture_output=True, check=False)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def find_last_coordinator(self, machines: list[Machine]) -> Machine:
        def get_coordinated_epoch(machine: Machine) -> int:
            status = self.read_status(machine)
            return int(status["epoch"]) if status and any(
                node["rank"] == 0 and node["index"] == machine.get_node_index() for node in status["nodes"]) else -1

        return max(machines, key=get_coordinated_epoch)

    @contextlib.contextmanager
    def record_isolation(self, machines: list[Machine], is_pause: bool) -> Iterator[None]:
        """Records that the other machines get no message from `machines` meanwhile."""
        start_time = time.time()
        paths = [max(self.get_record_directory(machine).glob("command-*.jsonl")) for machine in machines]
        yield
        for path in paths:
            with path.open("a") as log:
                log.write(json.dumps(["isolation", start_time, time.time(), is_pause]) + "\n")
