"""Bug: Ctrl-C does not end a run whose standard error is blocked.

Trigger: `reprise run ... 2>&1 | less` with a program that logs to standard error; SIGINT once the pipe is full.
"""

import fcntl
import signal
import subprocess
import sys
import termios
from typing import IO

from harness.processes import ScenarioError, poll_until, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

PIPE_CAPACITY_BYTES = 65536


def count_unread_bytes(pipe: IO[bytes]) -> int:
    return int.from_bytes(fcntl.ioctl(pipe, termios.FIONREAD, bytes(4)), sys.byteorder)


def wait_until_full(pipe: IO[bytes]) -> None:
    """The pages of a full pipe may be half empty, so its content must also have stopped growing."""
    counts = [0]

    def is_full() -> bool:
        counts.append(count_unread_bytes(pipe))
        return counts[-2] == counts[-1] > PIPE_CAPACITY_BYTES // 2

    require(poll_until(is_full, 40, 0.5), f"the pipe has only {counts[-1]} bytes")


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    # Nobody reads the pipe, as with `reprise run ... 2>&1 | less`. The control redirects only standard output.
    streams = (
        {"stdout": subprocess.PIPE} if scenario.is_control else {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    )
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "2", "--", model], scenario.create_directory("work"), "run", **streams
    )
    if scenario.is_control:
        wait_until(lambda: len(process.error) > PIPE_CAPACITY_BYTES, "as much text as would fill the pipe")
    else:
        wait_until_full(process.child.stdout)
    if process.poll() is not None:
        raise ScenarioError("the run has ended early")
    process.send_signal(signal.SIGINT)
    exit_status = process.wait_for_exit(15).status
    return (
        exit_status == 130,
        "status 130 at once",
        "a launcher that still runs after 15 s" if exit_status is None else f"status {exit_status}",
    )


run_scenario(check_product)
