"""Starts the recorder under `reprise run` or `reprise node`, and controls the processes and links of its nodes."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

STALL_TIMEOUT_SECONDS = 180
OBSERVER_PATH = str(Path(__file__).with_name("observe_command.py"))
# The script prints a line that the checker does not expect if it continues after an unfinished recorder.
WRAPPER_SCRIPT = """set -o pipefail; "$@" | sed 's/^/x/' | cut -c 2- || echo "the script has seen the status $?" """


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def wait_for_status_change(condition: Callable[[], bool], run_directories: list[Path]) -> bool:
    """As `wait_until`, for a `condition` that starts `reprise status`, which would take a core without a pause."""
    def read_status_files() -> list[bytes]:
        with contextlib.suppress(OSError):
            return [path.read_bytes() for directory in run_directories
                    for path in (*directory.glob("status.json"), *directory.glob("node-*/status.json"))]
        return []

    deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
    while time.monotonic() <= deadline:
        contents = read_status_files()
        if condition():
            return True
        wait_until(lambda: read_status_files() != contents, 0.25)
    return False


def list_descendants(root_pid: int) -> dict[int, str]:
    """Returns the command line of each descendant, parents first."""
    listing = subprocess.check_output(["ps", "-e", "-ww", "-o", "pid=,ppid=,args="], text=True, errors="replace")
    rows = [(int(pid), int(parent), command) for pid, parent, command in
            (line.split(None, 2) for line in listing.splitlines())]
    descendants: dict[int, str] = {}
    parents = {root_pid}
    while children := {pid: command for pid, parent, command in rows if parent in parents}:
        descendants |= children
        parents = set(children)
    return descendants


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def print_processes() -> None:
    """For a timeout. Prints the processes, and with gdb the stacks of this process's agents and programs."""
    subprocess.run(["ps", "-e", "--forest", "-o", "pid,stat,time,wchan:20,args", "--columns", "200"], check=False)
    print("load:", *os.getloadavg(), flush=True)
    for pid, command in list_descendants(os.getpid()).items() if shutil.which("gdb") else []:
        if Path(command.split()[0]).name in ("reprise", "promise_recorder", "file_program"):
            print(f"stacks of {pid}:", flush=True)
            subprocess.run(["timeout", "10", "gdb", "--batch", "--pid", str(pid), "-ex", "thread apply all bt 12"],
                           stderr=subprocess.DEVNULL, check=False)


class BridgedNetwork:
    """One network namespace for each machine, and one for two bridges. A namespace ends with its last process."""

    def __init__(self, machine_count: int) -> None:
        # Each holder exits when this process closes its standard input.
        self.holders = [subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE,
                                         stdout=subprocess.PIPE) for _ in range(machine_count + 1)]
        for holder in self.holders:
            if not holder.stdout or not holder.stdout.readline():
                raise PermissionError("cannot create a network namespace")
        self.hosts = [f"192.0.2.{machine + 1}" for machine in range(machine_count)]
        self.run_script(-1, "ip link add main up type bridge && ip link add other up type bridge")
        for machine, host in enumerate(self.hosts):
            self.run_script(-1, f"ip link add port{machine} up master main type veth peer name eth0 "
                                f"netns {self.holders[machine].pid}")
            self.run_script(machine, f"ip link set lo up && ip link set eth0 up && ip address add dev eth0 {host}/24")

    def get_wrapper(self, machine: int) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.holders[machine].pid)]

    def run_script(self, machine: int, script: str) -> None:
        subprocess.run([*self.get_wrapper(machine), "sh", "-c", script], check=True)

    def set_partition(self, machines: list[int]) -> None:
        """`machines` reach only each other."""
        self.run_script(-1, " && ".join(f"ip link set master {'other' if machine in machines else 'main'} "
                                        f"dev port{machine}" for machine in range(len(self.hosts))))

    @contextlib.contextmanager
    def limit_rate(self, machine: int, rate: str) -> Iterator[None]:
        devices = {machine: "eth0", -1: f"port{machine}"}
        for namespace, device in devices.items():
            self.run_script(namespace, f"tc qdisc add dev {device} root tbf rate {rate} burst 16kb latency 400ms")
        yield
        for namespace, device in devices.items():
            self.run_script(namespace, f"tc qdisc delete dev {device} root")

    @contextlib.contextmanager
    def drop_packets(self, machine: int, condition: str) -> Iterator[None]:
        """The machine drops the incoming packets that match the nftables `condition`."""
        self.run_script(machine, "nft 'add table ip faults; add chain ip faults input { type filter hook input "
                                 f"priority 0; }}; add rule ip faults input iifname eth0 {condition} drop'")
        yield
        self.run_script(machine, "nft delete table ip faults")

    @contextlib.contextmanager
    def flap_link(self, machine: int) -> Iterator[None]:
        """The link is down for 1.4 s of every 2.4 s."""
        is_over = threading.Event()

        def toggle_link() -> None:
            while not is_over.wait(1):
                self.run_script(-1, f"ip link set port{machine} down; sleep 1.4; ip link set port{machine} up")

        thread = threading.Thread(target=toggle_link)
        thread.start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()


class ProgramLog:
    """Follows the log of one process of the recorder."""

    def __init__(self, path: str) -> None:
        self.path = path
        self.offset = 0
        self.modification_time = 0.0
        self.has_tasks = False
        self.step = 0

    def read_new_lines(self) -> None:
        status = os.stat(self.path)
        self.modification_time = status.st_mtime
        if status.st_size == self.offset:
            return
        with open(self.path, "rb") as file:
            file.seek(self.offset)
            content = file.read()
        lines = content[:content.rfind(b"\n") + 1]
        self.offset += len(lines)
        self.has_tasks |= b'["task",' in lines
        _, separator, members = lines.rpartition(b'["step",')
        if separator:
            self.step = int(members.partition(b",")[0])


class Deployment:
    """With a network, each node has an observed `reprise node`. Without, one observed `reprise run` has all nodes."""

    def __init__(self, directory: Path, build_directory: Path, node_count: int, network: BridgedNetwork | None,
                 run_options: list[str], recorder_options: list[str]) -> None:
        self.directory = directory
        self.node_count = node_count
        self.network = network
        self.reprise = str(build_directory / "bin/reprise")
        self.recorder = str(build_directory / "test-bin/promise_recorder")
        self.run_options = run_options
        self.recorder_options = recorder_options
        self.has_wrapper_script = False
        self.job_index = 0
        self.record_directories = [directory / f"record-{index}" for index in range(node_count if network else 1)]
        self.observers: dict[int, subprocess.Popen[bytes]] = {}
        self.program_logs: dict[str, ProgramLog] = {}
        self.secret_path = directory / "secret"
        self.secret_path.touch(0o600)
        self.secret_path.write_text(secrets.token_hex())

    def get_wrapper(self, index: int) -> list[str]:
        return self.network.get_wrapper(index) if self.network else []

    def get_host_options(self, index: int) -> list[str]:
        if not self.network:
            return []
        return ["--hosts", ",".join(self.network.hosts), "--index", str(index), "--secret-file", str(self.secret_path)]

    def start_command(self, index: int, *options: str) -> None:
        wrapper = self.get_wrapper(index)
        command = ["node", *self.get_host_options(index)] if self.network else ["run", "--nodes", str(self.node_count)]
        record_directory = str(self.record_directories[index])
        script = ["bash", "-c", WRAPPER_SCRIPT, "bash"] if self.has_wrapper_script else []
        self.observers[index] = subprocess.Popen(
            [*wrapper, sys.executable, "-B", OBSERVER_PATH, f"--job={self.job_index}", record_directory,
             self.reprise, *command, *self.run_options, *options, "--run-directory", str(self.get_run_directory(index)),
             "--", *script, self.recorder, "--record-directory", record_directory, *self.recorder_options])

    def start_all_commands(self, *options: str) -> None:
        for index in range(len(self.record_directories)):
            self.start_command(index, *options)

    def collect_outputs(self) -> None:
        collectors = [subprocess.Popen([*self.get_wrapper(index), self.reprise, "collect", "--run-directory",
                                        self.get_run_directory(index), *self.get_host_options(index)], cwd=directory)
                      for index, directory in enumerate(self.record_directories)]
        exit_statuses = [collector.wait(STALL_TIMEOUT_SECONDS) for collector in collectors]
        if any(exit_statuses):
            raise RuntimeError(f"reprise collect exited with the statuses {exit_statuses}")

    def list_processes(self, index: int) -> dict[int, str]:
        """The processes of command `index`, without the observer's own."""
        observer = self.observers[index]
        descendants = list_descendants(observer.pid) if observer.poll() is None else {}
        return {pid: command for pid, command in descendants.items()
                if " status --json" not in command and "observe_command.py" not in command}

    def list_node_processes(self, node: int) -> dict[int, str]:
        """The agent comes first."""
        if self.network:
            return self.list_processes(node)
        for pid, command in self.list_processes(0).items():
            if command.endswith(f"agent {node}"):
                return {pid: command} | list_descendants(pid)
        return {}

    def list_programs(self, node: int) -> list[int]:
        return [pid for pid, command in self.list_node_processes(node).items() if command.startswith(self.recorder)]

    def kill_commands(self, indices: list[int]) -> None:
        pids = [pid for index in indices for pid in self.list_processes(index)]
        send_signal(pids, signal.SIGSTOP)
        send_signal(pids, signal.SIGKILL)
        for index in indices:
            # A command that was still starting is not among `pids`.
            while not wait_until(lambda: self.observers[index].poll() is not None, 1):
                send_signal(list(self.list_processes(index)), signal.SIGKILL)

    @contextlib.contextmanager
    def record_isolation(self, nodes: list[int], is_pause: bool) -> Iterator[None]:
        """Records that the other nodes get no message from `nodes` meanwhile. A launcher is never isolated."""
        start_time = time.time()
        yield
        for node in nodes if self.network else []:
            for path in self.record_directories[node].glob(f"command-*-{self.observers[node].pid}.jsonl"):
                with path.open("a") as log:
                    log.write(json.dumps(["isolation", start_time, time.time(), is_pause]) + "\n")

    def get_run_directory(self, node: int) -> Path:
        return self.directory / f"run-{node if self.network else 0}"

    def get_node_directory(self, node: int) -> Path:
        return self.get_run_directory(node) / f"node-{node}"

    def list_statuses(self) -> list[Any]:
        results = [subprocess.run([self.reprise, "status", "--json", "--run-directory", self.get_run_directory(index)],
                                  capture_output=True, check=False) for index in self.observers]
        return [json.loads(result.stdout) for result in results if result.returncode == 0]

    def list_active_programs(self) -> set[int]:
        """The program processes of all nodes, without standbys."""
        return {node["pid"] for status in self.list_statuses() for node in status["nodes"] if node["pid"]}

    def find_coordinator(self) -> int:
        statuses = self.list_statuses()
        return int(max(((status["epoch"], node["index"]) for status in statuses for node in status["nodes"]
                        if node["rank"] == 0), default=(0, 0))[1])

    def get_step(self) -> int:
        """The highest step that the latest program with tasks in any directory has recorded. Followers have none."""
        steps = [0]
        for directory in self.record_directories:
            logs = [self.program_logs.setdefault(entry.path, ProgramLog(entry.path))
                    for entry in (os.scandir(directory) if directory.exists() else [])
                    if entry.name.startswith("program-") and entry.name.endswith(".jsonl")]
            for log in logs:
                log.read_new_lines()
            latest = max((log for log in logs if log.has_tasks), key=lambda log: log.modification_time, default=None)
            steps.append(latest.step if latest else 0)
        return max(steps)

    def print_state(self) -> None:
        """Prints the processes, and the last messages of each command, since CTest deletes the directory."""
        print_processes()
        for status in self.list_statuses():
            print(json.dumps(status))
        for path in sorted(self.directory.glob("record-*/command-*.stderr"), key=lambda path: path.name):
            print(f"{path.relative_to(self.directory)}:", *path.read_text(errors="replace").splitlines()[-8:],
                  sep="\n  ", flush=True)

    def has_finished(self) -> bool:
        return any(observer.poll() == 0 for observer in self.observers.values())

    def wait_for_step(self, step: int) -> None:
        def has_reached_step() -> bool:
            if all(observer.poll() is not None for observer in self.observers.values()):
                raise RuntimeError(f"the run ended before step {step}")
            return self.get_step() >= step

        while True:
            previous_step = self.get_step()
            if wait_until(has_reached_step, STALL_TIMEOUT_SECONDS):
                return
            if self.get_step() == previous_step:
                raise TimeoutError(f"the run stayed at step {previous_step} for {STALL_TIMEOUT_SECONDS} s")
