"""Runs benchmark commands alternately, verifies their checksums and prints Markdown tables."""

import json
import operator
import os
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TypeVar

Summary = dict[str, Any]
Result = TypeVar("Result")
Key = TypeVar("Key")

# Options that change the speed of a workload but not its checksum, with their number of values.
TIMING_OPTIONS = {"--task-us": 1, "--task-mode": 1, "--launch": 1, "--baseline": 1, "--latency-us": 1,
                  "--checkpoint-every": 1, "--early-step": 1, "--loop-state": 0, "--analysis-delay-us": 1}


class BenchmarkError(Exception):
    """A command failed or printed a wrong checksum."""


@dataclass(frozen=True)
class Reprise:
    """A configuration of `reprise run`."""
    node_count: int = 1
    worker_count: int = 1
    options: str = ""
    program: str = "reprise-bench"


@dataclass(frozen=True)
class Peer:
    """A configuration of the stencil stream on another runtime. A `rank_count` of 0 runs it without mpirun."""
    program: str
    thread_count: int = 1
    rank_count: int = 0
    options: str = ""


@dataclass(frozen=True)
class Mpi:
    """A configuration of `mpirun reprise-bench-mpi`. `options` follow those of the workload."""
    rank_count: int
    is_tcp: bool = False
    options: str = ""


System = Reprise | Peer | Mpi


def get_cpus(count: int) -> list[int]:
    """Returns up to `count` allowed CPUs, using a second hardware thread of a core only when no core is left."""
    def get_rank_in_core(cpu: int) -> int:
        siblings = Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list").read_text()
        return int(cpu != int(siblings.replace("-", ",").split(",")[0]))
    return sorted(os.sched_getaffinity(0), key=lambda cpu: (get_rank_in_core(cpu), cpu))[:count]


def pin_command(command: Sequence[str], cpus: Sequence[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cpus)), *command]


def create_mpi_command(command: Sequence[str], rank_count: int, core_count: int | None,
                       is_tcp: bool = False) -> list[str]:
    """Gives each rank its own share of the cores. The ranks communicate through shared memory or TCP."""
    cpus = get_cpus(core_count or len(os.sched_getaffinity(0)))
    arguments = "mpirun --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1".split()
    arguments += ("--mca btl self,tcp --mca btl_tcp_if_include lo" if is_tcp else "--mca btl self,vader").split()
    for rank in range(rank_count):
        begin, end = (index * len(cpus) // rank_count for index in (rank, rank + 1))
        arguments += ["-n", "1", *pin_command(command, cpus[begin:max(end, begin + 1)]), ":"]
    return arguments[:-1]


def remove_timing_options(workload: str) -> str:
    words = iter(workload.split())
    kept_words = []
    for word in words:
        if word not in TIMING_OPTIONS:
            kept_words.append(word)
        for _ in range(TIMING_OPTIONS.get(word, 0)):
            next(words)
    return " ".join(kept_words)


@dataclass
class Harness:
    bin_directory: Path
    scratch_directory: Path
    repeat_count: int
    timeout_seconds: float
    launcher_options: str
    expected_checksums: dict[str, str] = field(default_factory=dict)

    def run_command(self, command: Sequence[str], core_count: int | None, environment: Mapping[str, str]) -> Summary:
        """Returns the JSON line that ends the output, with `wall_seconds` added."""
        if core_count is not None:
            command = pin_command(command, get_cpus(core_count))
        print("+", shlex.join(command), file=sys.stderr, flush=True)
        start = time.monotonic()
        with subprocess.Popen(command, env={**os.environ, **environment}, stdout=subprocess.PIPE,
                              stderr=subprocess.PIPE, text=True) as process:
            try:
                output, errors = process.communicate(timeout=self.timeout_seconds)
            except subprocess.TimeoutExpired as error:
                process.terminate()  # Both launchers then stop their processes.
                raise BenchmarkError(f"{shlex.join(command)} exceeded --timeout {self.timeout_seconds} s") from error
        if process.returncode != 0:
            raise BenchmarkError(f"{shlex.join(command)} exited with status {process.returncode}:\n{errors}")
        return {**json.loads(output.splitlines()[-1]), "wall_seconds": time.monotonic() - start}

    def run_unverified(self, system: Reprise, workload: str, core_count: int | None = None,
                       run_directory: Path | None = None) -> Summary:
        """Returns the summary of `system.program WORKLOAD`, with the launcher's report as `report`."""
        with tempfile.TemporaryDirectory(dir=self.scratch_directory) as directory:
            report_path = Path(directory, "report.json")
            options = system.options.split()
            if "--sequential" not in options:
                options += ["--nodes", str(system.node_count), "--workers", str(system.worker_count),
                            *shlex.split(self.launcher_options)]
            command = [str(self.bin_directory / "reprise"), "run", *options, "--report", str(report_path),
                       "--run-directory", str(run_directory or Path(directory, "run")),
                       "--", str(self.bin_directory / system.program), *workload.split()]
            return {**self.run_command(command, core_count, {}), "report": json.loads(report_path.read_text())}

    def run_peer(self, peer: Peer, workload: str, core_count: int | None) -> Summary:
        command = [str(self.bin_directory / f"stencil-{peer.program}"), *workload.split()[1:], *peer.options.split()]
        if not Path(command[0]).exists():
            raise BenchmarkError(f"{command[0]} is missing; configure with -DREPRISE_BUILD_PEERS=ON and build")
        if peer.rank_count != 0:
            command = create_mpi_command(command, peer.rank_count, core_count)
        return self.run_command(command, core_count, {
            "OMP_NUM_THREADS": str(peer.thread_count), "OMP_PROC_BIND": "true", "OMP_WAIT_POLICY": "active",
            "STARPU_NCPU": str(peer.thread_count), "STARPU_WORKERS_NOBIND": "1", "STARPU_SILENT": "1",
            "STARPU_HOME": str(self.scratch_directory),
            # StarPU's communication thread shares a core with a worker.
            "OMPI_MCA_mpi_yield_when_idle": str(int(peer.program == "starpu-mpi"))})

    def run(self, system: System, workload: str, core_count: int | None = None,
            run_directory: Path | None = None) -> Summary:
        """Runs `workload` on at most `core_count` cores, and compares its checksum with the sequential one."""
        if isinstance(system, Peer):
            summary = self.run_peer(system, workload, core_count)
        elif isinstance(system, Mpi):
            command = [str(self.bin_directory / "reprise-bench-mpi"), *workload.split(), *system.options.split()]
            summary = self.run_command(create_mpi_command(command, system.rank_count, core_count, system.is_tcp),
                                       core_count, {})
        else:
            summary = self.run_unverified(system, workload, core_count, run_directory)
        reference = remove_timing_options(workload)
        if isinstance(system, Reprise) and "--sequential" in system.options:
            self.expected_checksums.setdefault(reference, summary["checksum"])
        if reference not in self.expected_checksums:
            self.record_checksum(Reprise(options="--sequential"), reference)
        if summary["checksum"] != self.expected_checksums[reference]:
            raise BenchmarkError(f"'{workload}' on {system} gave checksum {summary['checksum']}, "
                                 f"expected {self.expected_checksums[reference]}")
        return summary

    def record_checksum(self, system: Reprise, workload: str) -> None:
        """Makes this run's checksum the expected one for `workload`."""
        summary = self.run_unverified(system, f"{workload} --task-us 0:0")
        self.expected_checksums[remove_timing_options(workload)] = summary["checksum"]

    def repeat(self, measure: Callable[[Key], Result], keys: Sequence[Key]) -> list[list[Result]]:
        """Measures every key in turn, `repeat_count` times. Returns the results of each key."""
        rounds = [[measure(key) for key in keys] for _ in range(self.repeat_count)]
        return [list(results) for results in zip(*rounds)]

    def compare(self, cases: Sequence[tuple[System, str]],
                core_count: int | None = None) -> list[list[Summary]]:
        return self.repeat(lambda case: self.run(case[0], case[1], core_count), cases)

    def measure(self, system: System, workload: str, core_count: int | None = None) -> list[Summary]:
        return self.compare([(system, workload)], core_count)[0]


def add_options(system: Reprise, options: str) -> Reprise:
    return replace(system, options=f"{system.options} {options}")


def get_values(summaries: Sequence[Summary], path: str, scale: float = 1) -> list[float]:
    """`path` names a member, such as "step_ms.p50"."""
    values: list[Any] = list(summaries)
    for name in path.split("."):
        values = [value[name] for value in values]
    return [scale * value for value in values]


def divide_values(numerators: Sequence[float], denominators: Sequence[float]) -> list[float]:
    return [numerator / denominator for numerator, denominator in zip(numerators, denominators, strict=True)]


def print_header() -> None:
    print("| Measurement | Median | Range | Goal | Result |\n| --- | --- | --- | --- | --- |")


def format_number(value: float) -> str:
    if abs(value) >= 1000:
        return f"{value:,.0f}"
    return f"{value:.4f}" if 99 < value < 100 else f"{value:.3g}" if value < 100 else f"{value:.0f}"


def format_range(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def print_row(measurement: str, values: Sequence[float], goal: str = "") -> None:
    """`goal` is empty, or a comparison of the median such as "<= 50"."""
    median = statistics.median(values)
    result = ""
    if goal:
        comparison, limit = goal.split()
        result = "met" if {"<=": operator.le, ">=": operator.ge}[comparison](median, float(limit)) else "**missed**"
    print(f"| {measurement} | {format_number(median)} | {format_number(min(values))} to "
          f"{format_number(max(values))} | {goal} | {result} |", flush=True)
