"""Measures the cost of a run in bytes and system calls, which do not depend on the load of the machine."""

from collections.abc import Sequence

from .processes import require
from .scenario import Scenario
from .trees import read_text

TIMEOUT_SECONDS = 120
# The file server sends one message for each request.
FILE_SERVER_CALLS = "sendmsg"


def run_wrapped(scenario: Scenario, wrapper: Sequence[object], options: str, command: Sequence[object]) -> str:
    """Runs `reprise run` below `wrapper` in the current directory, and returns its standard output."""
    launcher = [scenario.reprise, "run", "--quiet", "--run-directory", scenario.create_unique_path("run")]
    process = scenario.start_process([*wrapper, *launcher, *options.split(), "--", *command])
    require(process.wait_for_exit(TIMEOUT_SECONDS).status == 0, process.describe_result())
    return process.output


def count_system_calls(scenario: Scenario, calls: str, options: str, command: Sequence[object]) -> tuple[int, str]:
    """Returns how many of `calls`, a set in the syntax of strace, all processes of a run make, and the run's output."""
    summary_path = scenario.create_unique_path("summary")
    tracer = ["strace", "--follow-forks", "--seccomp-bpf", f"--trace={calls}", "--summary-only"]
    output = run_wrapped(scenario, [*tracer, "--summary-columns=calls", f"--output={summary_path}"], options, command)
    rows = [line.split() for line in read_text(summary_path).splitlines()]
    return sum(int(row[0]) for row in rows if row[1] == "total"), output


def read_written_bytes() -> int:
    """Includes the descendants that have been reaped, and their copy_file_range() and sendfile()."""
    return int(dict(line.split(": ") for line in read_text("/proc/self/io").splitlines())["wchar"])


def count_written_mebibytes(scenario: Scenario, options: str, command: Sequence[object]) -> tuple[int, str]:
    """Returns how much all processes of a run write, and the run's output."""
    initial_bytes = read_written_bytes()
    output = run_wrapped(scenario, [], options, command)
    return (read_written_bytes() - initial_bytes) >> 20, output
