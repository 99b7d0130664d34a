"""Background processes, signals, and waits with a timeout."""

import contextlib
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

from .trees import read_text

Value = TypeVar("Value")


class ScenarioError(Exception):
    """The scenario could not be carried out."""


def require(condition: object, message: str) -> None:
    if not condition:
        raise ScenarioError(message)


def poll_until(condition: Callable[[], Value], timeout_seconds: float, interval_seconds: float = 0.02) -> Value:
    """Returns the first true value of `condition`, or its false value after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()) and time.monotonic() <= deadline:
        time.sleep(interval_seconds)
    return value


def wait_until(condition: Callable[[], Value], description: str, timeout_seconds: float = 40) -> Value:
    value = poll_until(condition, timeout_seconds)
    require(value, f"timeout of {timeout_seconds} s while waiting for {description}")
    return value


def run_checked(*arguments: object, input_text: str | None = None) -> str:
    """Runs a command of the set-up, and returns its standard output."""
    result = subprocess.run(list(map(str, arguments)), input=input_text, capture_output=True, text=True)
    require(result.returncode == 0, f"{arguments[0]} exited with status {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout


def list_children(pid: int) -> list[int]:
    with contextlib.suppress(OSError):
        return [int(word) for path in Path(f"/proc/{pid}/task").glob("*/children") for word in read_text(path).split()]
    return []


def list_process_tree(pid: int) -> list[int]:
    """Returns `pid` and its descendants, parents first."""
    pids = [pid]
    for parent in pids:
        pids += list_children(parent)
    return pids


def get_arguments(pid: int) -> list[str]:
    return read_text(f"/proc/{pid}/cmdline").split("\0")[:-1]


def find_processes(program: object) -> list[int]:
    """Returns the processes of the case whose first argument is `program`."""
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    return [pid for pid in pids if get_arguments(pid)[:1] == [str(program)]]


def wait_for_other_exits(program: object, report_seconds: float = 3) -> None:
    """Waits until one process of `program` is left, and then `report_seconds` for the reports of the other exits.

    No file or command shows that such a report has reached the coordinator.
    """
    wait_until(lambda: len(find_processes(program)) == 1, f"the exit of all processes of {program} but one")
    time.sleep(report_seconds)


def send_signal(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class Process:
    """A background process that appends its streams to LOG_PATH.stdout and LOG_PATH.stderr."""

    def __init__(self, arguments: Sequence[object], log_path: Path, **options: Any) -> None:
        self.log_path = log_path
        with open(f"{log_path}.stdout", "ab") as output, open(f"{log_path}.stderr", "ab") as error:
            options = {"stdin": subprocess.DEVNULL, "stdout": output, "stderr": error, **options}
            self.child = subprocess.Popen(list(map(str, arguments)), start_new_session=True, **options)
        self.pid = self.child.pid
        self.program = str(arguments[0])
        self.status: int | None = None

    @property
    def output(self) -> str:
        return read_text(f"{self.log_path}.stdout")

    @property
    def error(self) -> str:
        return read_text(f"{self.log_path}.stderr")

    @property
    def result(self) -> tuple[int | None, str]:
        return self.status, self.output

    def send_signal(self, signal_number: int) -> None:
        self.child.send_signal(signal_number)

    def poll(self, timeout_seconds: float = 0) -> int | None:
        """Returns the exit status, or None if the process still runs after `timeout_seconds`."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.child.wait(timeout_seconds)
        return self.child.poll()

    def wait_for_exit(self, timeout_seconds: float = 30) -> Self:
        """Sets `status`. After `timeout_seconds`, that is None and the process is stopped."""
        self.status = self.poll(timeout_seconds)
        self.stop()
        return self

    def stop(self) -> None:
        self.send_signal(signal.SIGINT)
        if self.poll(3) is None:
            kill_all([self])

    def describe_result(self) -> str:
        last_lines = [line[:300] for text in (self.output, self.error) for line in text.strip().splitlines()[-1:]]
        return f"{'no exit before the timeout' if self.status is None else f'status {self.status}'}, {last_lines}"


def kill_all(processes: Sequence[Process]) -> None:
    """Kills `processes` and their descendants so that none can react to the end of another, as in a power loss."""
    pids = [pid for process in processes if process.poll() is None for pid in list_process_tree(process.pid)]
    send_signal(pids, signal.SIGSTOP)
    send_signal(pids, signal.SIGKILL)
    for process in processes:
        process.child.wait()


def wait_for_all(processes: Iterable[Process], timeout_seconds: float = 30) -> list[int | None]:
    deadline = time.monotonic() + timeout_seconds
    return [process.wait_for_exit(max(0.1, deadline - time.monotonic())).status for process in processes]


def stop_all(processes: Sequence[Process], signal_number: int = signal.SIGTERM) -> list[int | None]:
    for process in processes:
        process.send_signal(signal_number)
    return wait_for_all(processes)
