"""Measures automatic placement on uneven, shuffled and even loads, and with slow nodes. The builds run alternately."""

import contextlib
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import Harness, Key, Mpi, Reprise, Summary, System, divide_values, get_cpus, get_values, print_row

DUNMERE_STEPS_PER_SECOND = 13  # With 16 tiles on each core.
COASTAL_STEPS_PER_SECOND = 300  # With 5 tiles on each core.
STATIC_PLACEMENTS = ("blocks", "cyclic", "weighted")
SLOW_PERIOD_SECONDS = 3


def divide_rates(numerators: list[Summary], denominators: list[Summary]) -> list[float]:
    return divide_values(get_values(numerators, "steps_per_second"), get_values(denominators, "steps_per_second"))


def run_with_slow_nodes(harness: Harness, system: Reprise, workload: str,
                        list_slow_nodes: Callable[[float], list[int]]) -> Summary:
    """Binds each node to a core, and runs two busy loops on that of each node in `list_slow_nodes(seconds)`."""
    cpus = get_cpus(system.node_count)
    loops = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in 2 * list_slow_nodes(0)]
    try:
        with tempfile.TemporaryDirectory(dir=harness.scratch_directory) as path, ThreadPoolExecutor() as pool:
            run = pool.submit(harness.run, system, workload, system.node_count, Path(path, "run"))
            command = [f"{harness.bin_directory}/reprise", "status", "--json", f"--run-directory={path}/run"]
            pids: list[int] = []
            start_time = time.monotonic()
            # The runtime may change a node's affinity to leave a busy core, which a slow machine cannot do.
            while not run.done():
                for loop, node in zip(loops, 2 * list_slow_nodes(time.monotonic() - start_time)):
                    os.sched_setaffinity(loop.pid, [cpus[node % len(cpus)]])
                if pids and all(pids):
                    with contextlib.suppress(ProcessLookupError):
                        for pid, cpu in zip(pids, cpus):
                            os.sched_setaffinity(pid, [cpu])
                elif status := subprocess.run(command, capture_output=True, check=False).stdout:
                    pids = [node["pid"] for node in json.loads(status)["nodes"]]
                time.sleep(0.02)
            return run.result()
    finally:
        for loop in loops:
            loop.kill()
            loop.wait()


@dataclass
class PlacementMeasurements:
    harnesses: dict[str, Harness]  # One for each build, by the prefix of its rows.
    core_count: int
    seconds: float

    def format_workload(self, name: str, steps_per_second: float) -> str:
        return f"{name} --tiles {16 * self.core_count} --steps {40 + round(self.seconds * steps_per_second)}"

    def repeat(self, run: Callable[[Harness, Key], Summary],
               keys: Sequence[Key]) -> Iterator[tuple[str, list[list[Summary]]]]:
        """Runs every key with every build in turn. Yields each build's prefix, and its summaries by key."""
        harnesses = list(self.harnesses.values())
        results = harnesses[0].repeat(lambda case: run(*case), [(each, key) for key in keys for each in harnesses])
        for index, prefix in enumerate(self.harnesses):
            yield prefix, results[index::len(harnesses)]

    def compare(self, *cases: tuple[System, str]) -> Iterator[tuple[str, list[list[Summary]]]]:
        return self.repeat(lambda harness, case: harness.run(case[0], case[1], self.core_count), cases)

    def measure_storm(self, static_placements: Sequence[str] = ()) -> None:
        systems: list[System] = [Reprise(self.core_count)]
        systems += [Mpi(self.core_count, options=f"--baseline hand-tuned --static-placement {placement}")
                    for placement in static_placements]
        for subcycle_count in (1, 4, 8):
            workload = self.format_workload(f"dunmere --storm --storm-subcycles {subcycle_count}", 20)
            for prefix, (automatic, *baselines) in self.compare(*((system, workload) for system in systems)):
                name = f"{prefix}Storm, {subcycle_count} subcycles"
                print_row(f"{name}: share of the work-only ideal, %", get_values(automatic, "efficiency", 100), ">= 90")
                print_row(f"{name}: slowest step over the mean step",
                          [1e-3 * run["step_ms"]["max"] * run["steps_per_second"] for run in automatic], "<= 2")
                for placement, baseline in zip(static_placements, baselines):
                    print_row(f"{name}: rate over hand-tuned MPI, {placement}", divide_rates(automatic, baseline),
                              ">= 1")

    def measure_storm_baselines(self) -> None:
        self.measure_storm(STATIC_PLACEMENTS)

    def measure_uneven_loads(self) -> None:
        for name, steps_per_second in (("hot-tiles --phases 8 --subcycles 4 --task-us 50:200", 55),
                                       ("wetting --phases 8 --task-us 50:200", 100), ("dunmere --storm", 20)):
            workload = self.format_workload(name, steps_per_second)
            for prefix, (nodes, workers) in self.compare((Reprise(self.core_count), workload),
                                                         (Reprise(worker_count=self.core_count), workload)):
                print_row(f"{prefix}`{name}`: rate of nodes over that of workers", divide_rates(nodes, workers),
                          ">= 0.95")

    def measure_even_load(self) -> None:
        workload = self.format_workload("dunmere", DUNMERE_STEPS_PER_SECOND)
        empty_workload = f"dunmere --tiles {100 * self.core_count} --cells 32 --task-us 0:0"
        nodes = Reprise(self.core_count)
        for prefix, (automatic, static, shuffled, empty) in self.compare(
                (nodes, workload), (Reprise(self.core_count, options="--placement static"), workload),
                (nodes, f"{workload} --random-numbering"),
                (nodes, f"{empty_workload} --steps {100 + round(100 * self.seconds)}")):
            print_row(f"{prefix}Even load: rate over that of static placement", divide_rates(automatic, static),
                      ">= 0.99")
            for name, runs in (("Even load", automatic), ("Even load of empty tasks", empty)):
                print_row(f"{prefix}{name}: migrations", get_values(runs, "report.migrations.count"), "<= 0")
            print_row(f"{prefix}Randomly numbered tiles: rate over well numbered", divide_rates(shuffled, automatic),
                      ">= 0.95")

    def measure_slow_node(self) -> None:
        def run(harness: Harness, workload: str) -> Summary:
            return run_with_slow_nodes(harness, Reprise(self.core_count), workload, lambda _: [self.core_count - 1])

        capacity = 1 - 2 / 3 / self.core_count
        # The early window has steps 8 to 15. The first of them starts after about a second.
        workloads = [self.format_workload("dunmere --early-step 16", DUNMERE_STEPS_PER_SECOND)]
        for prefix, (summaries,) in self.repeat(run, workloads):
            for name, window in (("from step 8", "early"), ("at the end", "late")):
                print_row(f"{prefix}One node at a third of its speed: share of the remaining capacity {name}",
                          [1e3 / summary[window]["step_ms"] / (capacity * summary["ideal_steps_per_second"])
                           for summary in summaries], ">= 0.9")

    def measure_changing_speeds(self) -> None:
        workload = (f"--refine {4 if self.core_count > 16 else 3} --tiles {5 * self.core_count} "
                    f"--steps {200 + round(self.seconds * COASTAL_STEPS_PER_SECOND)}")

        def run(harness: Harness, slow_count: int) -> Summary:
            return run_with_slow_nodes(
                harness, Reprise(self.core_count, program="coastal"), workload,
                lambda now: random.Random(now // SLOW_PERIOD_SECONDS).sample(range(self.core_count), slow_count))

        first_harness = next(iter(self.harnesses.values()))
        single_node = first_harness.run_unverified(Reprise(worker_count=self.core_count, program="coastal"), workload)
        first_harness.expected_checksums[workload] = single_node["checksum"]  # A sequential run takes minutes.
        for prefix, (disturbed, undisturbed) in self.repeat(run, [max(1, self.core_count // 8), 0]):
            name = f"{prefix}`coastal`, a changing eighth of the nodes at a third of their speed"
            print_row(f"{name}: steps/s", get_values(disturbed, "steps_per_second"))
            print_row(f"{name}: over the undisturbed rate", divide_rates(disturbed, undisturbed), ">= 0.75")
