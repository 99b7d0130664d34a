"""Measures automatic placement on uneven, shuffled and even loads, with 16 tiles for each one-core node."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import (Harness, Mpi, Reprise, Summary, System, divide_values, get_cpus, get_values, pin_command,
                     print_row)

DUNMERE_STEPS_PER_SECOND = 13  # With 16 tiles on each core.
STATIC_PLACEMENTS = ("blocks", "cyclic", "weighted")


def divide_rates(numerators: list[Summary], denominators: list[Summary]) -> list[float]:
    return divide_values(get_values(numerators, "steps_per_second"), get_values(denominators, "steps_per_second"))


@dataclass
class PlacementMeasurements:
    harness: Harness
    core_count: int
    seconds: float

    def format_workload(self, name: str, steps_per_second: float) -> str:
        return f"{name} --tiles {16 * self.core_count} --steps {40 + round(self.seconds * steps_per_second)}"

    def compare(self, workload: str, *systems: System) -> list[list[Summary]]:
        return self.harness.compare([(system, workload) for system in systems], self.core_count)

    def measure_storm(self) -> None:
        for subcycle_count in (1, 4, 8):
            workload = self.format_workload(f"dunmere --storm --storm-subcycles {subcycle_count}", 20)
            automatic, *baselines = self.compare(workload, Reprise(self.core_count), *(
                Mpi(self.core_count, options=f"--baseline hand-tuned --static-placement {placement}")
                for placement in STATIC_PLACEMENTS))
            name = f"Storm, {subcycle_count} subcycles"
            print_row(f"{name}: share of the work-only ideal, %", get_values(automatic, "efficiency", 100), ">= 90")
            for placement, baseline in zip(STATIC_PLACEMENTS, baselines):
                print_row(f"{name}: rate over hand-tuned MPI, {placement}", divide_rates(automatic, baseline))

    def measure_uneven_loads(self) -> None:
        for name, steps_per_second in (("hot-tiles --phases 8 --subcycles 4 --task-us 50:200", 55),
                                       ("wetting --phases 8 --task-us 50:200", 100), ("dunmere --storm", 20)):
            automatic, static, workers = self.compare(
                self.format_workload(name, steps_per_second), Reprise(self.core_count),
                Reprise(self.core_count, options="--placement static"), Reprise(worker_count=self.core_count))
            print_row(f"`{name}`: rate of nodes over that of workers", divide_rates(automatic, workers), ">= 0.95")
            print_row("The same with static placement", divide_rates(static, workers))

    def measure_even_load(self) -> None:
        workload = self.format_workload("dunmere", DUNMERE_STEPS_PER_SECOND)
        nodes = Reprise(self.core_count)
        automatic, static, shuffled = self.harness.compare(
            [(nodes, workload), (Reprise(self.core_count, options="--placement static"), workload),
             (nodes, f"{workload} --random-numbering")], self.core_count)
        print_row("Even load: rate over that of static placement", divide_rates(automatic, static), ">= 0.99")
        print_row("Even load: migrations", get_values(automatic, "report.migrations.count"), "<= 0")
        print_row("Randomly numbered tiles: rate over well numbered", divide_rates(shuffled, automatic), ">= 0.95")

    def run_with_slow_node(self, options: str) -> Summary:
        """Binds each node to a core, and runs two busy loops on that of the last node."""
        cpus = get_cpus(self.core_count)
        # The early window is from about 2 to 4 s.
        workload = self.format_workload("dunmere --early-step 39", DUNMERE_STEPS_PER_SECOND)
        loops = [subprocess.Popen(pin_command(["sh", "-c", "while :; do :; done"], cpus[-1:])) for _ in range(2)]
        try:
            with tempfile.TemporaryDirectory(dir=self.harness.scratch_directory) as path, ThreadPoolExecutor() as pool:
                run = pool.submit(self.harness.run, Reprise(self.core_count, options=options), workload,
                                  self.core_count, Path(path, "run"))
                command = [f"{self.harness.bin_directory}/reprise", "status", "--json", f"--run-directory={path}/run"]
                pids: list[int] = []
                while not run.done() and not (pids and all(pids)):
                    time.sleep(0.02)
                    if status := subprocess.run(command, capture_output=True, check=False).stdout:
                        pids = [node["pid"] for node in json.loads(status)["nodes"]]
                # The runtime may change a node's affinity to leave a busy core, which a slow machine cannot do.
                while not run.done():
                    with contextlib.suppress(ProcessLookupError):
                        for pid, cpu in zip(pids, cpus):
                            os.sched_setaffinity(pid, [cpu])
                    time.sleep(0.02)
                return run.result()
        finally:
            for loop in loops:
                loop.kill()
                loop.wait()

    def measure_slow_node(self) -> None:
        capacity = 1 - 2 / 3 / self.core_count
        automatic, static = self.harness.repeat(self.run_with_slow_node, ["", "--placement static"])
        for name, summaries, window in (("after 2 s", automatic, "early"), ("at the end", automatic, "late"),
                                        ("with static placement", static, "late")):
            shares = [1e3 / summary[window]["step_ms"] / (capacity * summary["ideal_steps_per_second"])
                      for summary in summaries]
            print_row(f"One node at a third of its speed: share of the remaining capacity {name}", shares,
                      ">= 0.9" if summaries is automatic else "")
