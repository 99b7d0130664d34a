#!/usr/bin/env python3
"""Runs a group of measurements and prints a Markdown table. The commands go to standard error."""

import argparse
import statistics
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from harness import (BenchmarkError, Harness, Mpi, Peer, Reprise, Summary, System, add_options, divide_values,
                     get_values, print_header, print_row)
from placement import PlacementMeasurements
from timed_runs import find_metg_us, run_for

SOLVERS = ("explicit", "implicit")
PATTERNS = ("ring", "nearest", "spread", "butterfly", "random", "all-to-all")
STENCIL_PHASE_COUNT = 38
COASTAL_BYTES_PER_TRIANGLE = 355  # What the tasks of an explicit step access, if the triangle is wet.
DUNMERE_BYTES_PER_CELL = 160  # 20 fields of doubles.
TRACING_OFF = Reprise(options="--tracing off")


@dataclass
class Measurements:
    """One method for each measurement."""
    harness: Harness
    core_count: int
    node_count: int | None
    task_mode: str
    is_quick: bool
    mesh_directory: Path | None
    seconds: float
    baseline_build: Path | None

    def choose(self, full: int, quick: int) -> int:
        return quick if self.is_quick else full

    def get_tile_count(self) -> int:
        return self.choose(800, 48)

    def get_cluster(self) -> Reprise:
        return Reprise(self.node_count or self.core_count)

    def get_placement(self) -> PlacementMeasurements:
        harnesses = {"": self.harness}
        if self.baseline_build is not None:  # The copy shares the expected checksums.
            harnesses["Baseline build: "] = replace(self.harness, bin_directory=self.baseline_build.resolve() / "bin")
        return PlacementMeasurements(harnesses, self.core_count, self.seconds)

    def format_workload(self, name: str, step_count: int, options: str = "") -> str:
        return f"{name} --tiles {self.get_tile_count()} --steps {step_count} {options}"

    def print_replayed(self, label: str, workload: str, goal: str) -> None:
        runs = self.harness.measure(self.get_cluster(), workload)
        print_row(f"`{label}`: replayed after warm-up, %", get_values(runs, "replayed_fraction", 100), goal)

    def measure_replayed_share(self) -> None:
        for solver in SOLVERS:
            workload = self.format_workload("dunmere", 1100, f"--solver {solver} --cells 32 --task-us 0:0")
            self.print_replayed(f"dunmere --solver {solver}", workload, ">= 99.99")

    def measure_changed_call(self) -> None:
        for phase_count in (STENCIL_PHASE_COUNT, 10 * STENCIL_PHASE_COUNT):
            # Each run is one occurrence longer than the previous one, so no step blocks to count tasks.
            options = f"--phases {phase_count} --change-every 8"
            workloads = [self.format_workload("changed-call", 8 * count, options) for count in range(1, 6)]
            results = self.harness.compare([(self.get_cluster(), workload) for workload in workloads])
            totals = [get_values(runs, "tasks_analyzed") for runs in results]
            for occurrence, goal in enumerate(("<= 1000", "", "", "<= 0"), 1):
                print_row(f"{phase_count * self.get_tile_count():,} tasks per step: tasks analyzed at occurrence "
                          f"{occurrence} of a changed call",
                          [after - before for before, after in zip(totals[occurrence - 1], totals[occurrence])], goal)

    def measure_irregular_streams(self) -> None:
        self.print_replayed("wetting", self.format_workload("wetting", self.choose(500, 50)), ">= 97")
        for period in (1, 2, 1000, 30_000, self.choose(1_000_000, 100_000)):
            options = f"--period {period} --warmup-steps 4"
            self.print_replayed(f"period --period {period}", self.format_workload("period", 14, options), ">= 99")
        for name, options in (("intervals", "--warmup-steps 77"), ("rotation", "--warmup-steps 9"), ("temporaries", ""),
                              ("convergence", ""), ("scatter", ""), ("hot-tiles", "")):
            self.print_replayed(name, self.format_workload(name, 100, options), "")

    def measure_long_runs(self) -> None:
        cluster = self.get_cluster()
        options = f"--cells 32 --early-step {self.choose(2000, 200)}"
        dunmere = self.format_workload("dunmere", self.choose(200_000, 2100), options)
        # A sequential run of this length takes an hour, so the expected checksum comes from a baseline.
        self.harness.record_checksum(cluster, f"{dunmere} --baseline hand-tuned")
        random = self.format_workload("random", self.choose(2000, 400), "--early-step 200")
        for name, workload, time_goal in (("dunmere", f"{dunmere} --task-us 0:0", "<= 1.05"), ("random", random, "")):
            runs = self.harness.measure(cluster, workload)
            for member, goal in (("step_ms", time_goal), ("peak_rss_bytes", "<= 1.05")):
                ratios = divide_values(get_values(runs, f"late.{member}"), get_values(runs, f"early.{member}"))
                print_row(f"`{name}`: {member} at the end over that at the early step", ratios, goal)

    def measure_tracing_cost(self) -> None:
        workload = self.format_workload("random", 60)
        traced, untraced = self.harness.compare([(Reprise(), workload), (TRACING_OFF, workload)], 1)
        print_row("`random`: time with tracing over time without",
                  divide_values(get_values(traced, "ns_per_task"), get_values(untraced, "ns_per_task")), "<= 1.1")

    def measure_slow_analysis(self) -> None:
        cluster = self.get_cluster()
        workload = f"dunmere --tiles {cluster.node_count} --steps {self.choose(100, 24)} --analysis-delay-us 1000"
        results = self.harness.compare([(cluster, workload), (add_options(cluster, "--tracing off"), workload)])
        for setting, runs in zip(("on", "off"), results):
            print_row(f"`dunmere`, one tile per node, 1 ms of analysis per task, tracing {setting}: steps/s",
                      get_values(runs, "steps_per_second"))

    def measure_replayed_tasks(self) -> None:
        long_run, short_run = self.format_workload("stencil", 300), self.format_workload("stencil", 14)
        cases: dict[str, tuple[System, str]] = {
            "Reprise": (Reprise(), long_run),
            "Reprise, index launches": (Reprise(), f"{long_run} --launch index"),
            "libomp, a producer and a worker": (Peer("libomp", 2), short_run),
            "libgomp, a producer and a worker": (Peer("libgomp", 2), short_run),
            "libomp, one thread, which runs each task in its launch": (Peer("libomp"), short_run),
            "libgomp, one thread": (Peer("libgomp"), short_run),
            "StarPU, one worker": (Peer("starpu"), short_run),
            "Hand-written loop": (Peer("mpi", rank_count=1), long_run)}
        costs = [get_values(runs, "ns_per_task") for runs in self.harness.compare(list(cases.values()), 2)]
        for label, cost in zip(cases, costs):
            print_row(f"{label}: ns per empty task", cost, "<= 50" if label.startswith("Reprise") else "")
        for name, cost in zip(("libomp", "libgomp"), costs[2:]):
            print_row(f"{name} with a worker over Reprise", divide_values(cost, costs[0]), ">= 20")

    def measure_remote_launches(self) -> None:
        remote = self.format_workload("stencil", 100, "--remote-only")
        single, starpu, index, large_index = (get_values(runs, "issue_ns_per_task") for runs in self.harness.compare([
            (Reprise(2), remote),
            (Peer("starpu-mpi", rank_count=2, options="--remote-only"), self.format_workload("stencil", 10)),
            (Reprise(2), f"{remote} --launch index"),
            (Reprise(2), f"stencil --tiles {10 * self.get_tile_count()} --steps 30 --remote-only --launch index")]))
        print_row("Reprise: ns per launch of another node", single, "<= 12")
        print_row("StarPU-MPI: ns per task of another rank", starpu)
        print_row("StarPU-MPI over Reprise", divide_values(starpu, single), ">= 10")
        for scale, costs in ((1, index), (10, large_index)):
            point_count = scale * self.get_tile_count()
            print_row(f"Reprise: ns per index launch of {point_count:,} points of another node",
                      [cost * point_count for cost in costs])

    def measure_analyzed_tasks(self) -> None:
        cases: dict[str, tuple[System, str]] = {
            "`stencil`, tracing off": (TRACING_OFF, self.format_workload("stencil", 40)),
            "`random`": (Reprise(), self.format_workload("random", 40))}
        for label, runs in zip(cases, self.harness.compare(list(cases.values()), 1)):
            print_row(f"{label}: ns per analyzed empty task", get_values(runs, "ns_per_task"), "<= 1000")

    def compare_metg(self, systems: list[System], workload: str) -> list[list[float]]:
        return self.harness.repeat(
            lambda system: find_metg_us(self.harness, system, workload, self.core_count, self.seconds), systems)

    def compare_rounds(self, label: str, workload: str, is_tcp: bool, goal: str) -> None:
        cores = self.core_count
        systems: list[System] = [Reprise(cores, options="--transport tcp" if is_tcp else ""), Mpi(cores, is_tcp)]
        workload += f" --tiles {cores} --launch index"
        reprise_us, mpi_us = (get_values(runs, "round_us") for runs in self.harness.repeat(
            lambda system: run_for(self.harness, system, workload, cores, self.seconds), systems))
        print_row(f"{label}, {'TCP' if is_tcp else 'shared memory'}: us per round", reprise_us)
        print_row("  MPI", mpi_us)
        print_row("  Reprise over MPI", divide_values(reprise_us, mpi_us), "<= 1.1" if is_tcp else goal)

    def measure_rounds(self, is_tcp: bool = False) -> None:
        self.compare_rounds("Halo of 256 bytes", "halo --cells 32 --phases 500", is_tcp, "<= 1.25")
        self.compare_rounds("Blocking all-reduce", "allreduce --phases 500", is_tcp, "<= 1.5")
        self.compare_rounds("Halo and a task of 100 us", "halo --cells 32 --task-us 100:100", is_tcp, "<= 1.05")
        self.compare_rounds("Halo of 1 MiB", "halo --cells 131072 --phases 10", is_tcp, "<= 1.25")

    def measure_patterns(self) -> None:
        cores = self.core_count
        ratios = []
        for pattern in PATTERNS:
            workload = f"pattern --dependences {pattern} --tiles {16 * cores} --launch index"
            exchanges = [Mpi(cores, options=f"--exchange {name}") for name in ("aggregated", "separate", "allgather")]
            mpi = min(exchanges, key=lambda system: find_metg_us(self.harness, system, workload, cores, 0))
            reprise_us, mpi_us = self.compare_metg([Reprise(cores), mpi], workload)
            ratios.append(divide_values(reprise_us, mpi_us))
            print_row(f"`{pattern}`: METG, us", reprise_us)
            print_row(f"  MPI with `{mpi.options}`, its fastest", mpi_us)
            print_row("  Reprise over MPI", ratios[-1], "<= 1.25")
        print_row("Geometric mean of the ratios", [statistics.geometric_mean(run) for run in zip(*ratios)], "<= 0.5")

    def measure_metg(self) -> None:
        cores = self.core_count
        group_size = min(4, cores)  # Debian's StarPU runs at most 4 workers in a process.
        runtimes: dict[str, System] = {
            f"Reprise, {cores} nodes": Reprise(cores),
            f"Reprise, one node with {cores} workers": Reprise(1, cores),
            "libomp": Peer("libomp", cores),
            "libgomp": Peer("libgomp", cores)}
        for worker_count in (1, group_size):
            for options in ("", "--prune"):
                runtimes[f"StarPU-MPI, {cores // worker_count} ranks of {worker_count} {options}".strip()] = Peer(
                    "starpu-mpi", worker_count, cores // worker_count, options)
        systems = dict(runtimes)
        systems["Hand-written MPI"] = Peer("mpi", rank_count=cores)
        results = self.compare_metg(list(systems.values()), f"stencil --tiles {self.get_tile_count()}")
        for label, metg_us in zip(systems, results):
            print_row(f"{label}: METG, us", metg_us, "<= 4" if label.startswith("Reprise") else "")
        best_peer_us = min(results[2:len(runtimes)], key=statistics.median)
        for label, metg_us in zip(runtimes, results[:2]):
            print_row(f"Best other runtime over {label}", divide_values(best_peer_us, metg_us), ">= 10")

    def compare_dunmere(self, cluster: Reprise, options: str) -> dict[str, list[Summary]]:
        """Prints the step rates of Reprise and both baselines beside the bound, and returns their summaries."""
        latency_us = self.harness.run_unverified(cluster, "latency")["latency_us"] if cluster.node_count > 1 else 0
        workload = f"dunmere {options} --task-mode {self.task_mode} --latency-us {latency_us}"
        cases: dict[str, tuple[System, str]] = {
            "Reprise": (cluster, workload),
            "Reprise, tracing off": (add_options(cluster, "--tracing off"), workload),
            "Per-library": (cluster, f"{workload} --baseline per-library"),
            "Hand-tuned": (cluster, f"{workload} --baseline hand-tuned")}
        results = dict(zip(cases, self.harness.compare(list(cases.values()))))
        runs = results["Reprise"]
        print_row(f"`dunmere {options}` on {cluster.node_count} nodes: work-only ideal, steps/s",
                  get_values(runs, "ideal_steps_per_second"))
        print_row(f"Bound at a latency of {latency_us:.1f} us, steps/s",
                  get_values(runs, "bound_steps_per_second"))
        for label, summaries in results.items():
            print_row(f"{label}, steps/s", get_values(summaries, "steps_per_second"))
        if self.task_mode == "sleep":
            print_row("Timer overshoot per task, us", get_values(runs, "sleep_overshoot_us"))
        return results

    def measure_efficiency(self) -> None:
        options = f"--tiles {self.get_tile_count()} --steps {self.choose(60, 20)}"
        runs = self.compare_dunmere(Reprise(self.core_count), options)["Reprise"]
        print_row("Reprise: efficiency, %", get_values(runs, "efficiency", 100), ">= 95")
        runs = self.harness.measure(Reprise(1, self.core_count), f"dunmere {options}")
        print_row(f"Reprise, one node with {self.core_count} workers: efficiency, %",
                  get_values(runs, "efficiency", 100), ">= 95")
        for solver in SOLVERS:
            options = f"--tiles {self.core_count} --steps {self.choose(600, 40)} --solver {solver}"
            runs = self.compare_dunmere(Reprise(self.core_count), options)["Reprise"]
            print_row("Reprise: share of the bound, %", get_values(runs, "bound_fraction", 100), ">= 90")

    def measure_baselines(self) -> None:
        cluster = self.get_cluster()
        for solver in SOLVERS:
            options = f"--tiles {cluster.node_count} --steps {self.choose(600, 40)} --solver {solver}"
            results = self.compare_dunmere(cluster, options)
            for baseline, goal in (("Per-library", ">= 2"), ("Hand-tuned", ">= 1")):
                print_row(f"Reprise over {baseline.lower()}", divide_values(
                    *(get_values(results[label], "steps_per_second") for label in ("Reprise", baseline))), goal)

    def measure_event_steps(self) -> None:
        cluster = self.get_cluster()
        workload = f"dunmere --tiles {cluster.node_count} --task-mode {self.task_mode}"
        runs = self.harness.measure(cluster, f"{workload} --steps {self.choose(2100, 210)} --dump-every "
                                    f"{self.choose(500, 50)} --checkpoint-every {self.choose(370, 37)}")
        medians = get_values(runs, "step_ms.p50")
        for label, member, goal in (("Slowest dump step", "event_step_ms.dump.max", "<= 2"),
                                    ("Slowest checkpoint step", "event_step_ms.checkpoint.max", "<= 2"),
                                    ("Slowest step of any kind", "step_ms.max", "")):
            print_row(f"{label} over the median step", divide_values(get_values(runs, member), medians), goal)
        # The cost of one checkpoint in 60 s is far below the noise, so they are 60 times more frequent here.
        workload += f" --steps {self.choose(2100, 210)}"
        with_checkpoints, without_checkpoints = (get_values(runs, "steps_per_second") for runs in self.harness.compare(
            [(add_options(cluster, f"--checkpoint-interval {seconds}"), workload) for seconds in (1, 0)]))
        print_row("Cost of a checkpoint every second, %",
                  [100 * (1 - ratio) for ratio in divide_values(with_checkpoints, without_checkpoints)], "<= 2")

    def measure_large_checkpoints(self) -> None:
        """Step times and memory with 128 MB of fields on each of 3 nodes."""
        node_count, checkpoint_count = 3, 2
        cells_per_node = self.choose(800_000, 8000)
        field_mb = 1e-6 * DUNMERE_BYTES_PER_CELL * cells_per_node
        for tiles_per_node, worker_count in ((1, 1), (16, 1), (self.choose(200, 50), 1), (16, 4)):
            cluster = Reprise(node_count, worker_count, "--checkpoint-interval 0")
            step_count = worker_count * self.choose(180, 15)
            workload = (f"dunmere --tiles {node_count * tiles_per_node} --cells {cells_per_node // tiles_per_node} "
                        f"--steps {step_count} --task-us 0:0")
            checkpointing = f"{workload} --checkpoint-every {step_count // (checkpoint_count + 1)}"
            runs, plain_runs = self.harness.compare([(cluster, checkpointing), (cluster, workload)],
                                                    node_count * worker_count)
            label = f"{field_mb:.0f} MB a node, {tiles_per_node} tiles a field, --workers {worker_count}"
            print_row(f"{label}: slowest checkpoint step over the median step",
                      divide_values(get_values(runs, "event_step_ms.checkpoint.max"), get_values(runs, "step_ms.p50")),
                      "<= 2")
            for kind, summaries in (("with", runs), ("without", plain_runs)):
                print_row(f"  slowest step of any kind over the median, {kind} checkpoints",
                          divide_values(get_values(summaries, "step_ms.max"), get_values(summaries, "step_ms.p50")))
            print_row("  time added by one checkpoint, % of 60 s",
                      [(run["loop_seconds"] - plain_run["loop_seconds"]) / checkpoint_count / 0.6
                       for run, plain_run in zip(runs, plain_runs)], "<= 2")
            print_row("  peak memory beyond field data, MB",
                      [peak - field_mb for peak in get_values(runs, "report.peak_rss_bytes", 1e-6)], "<= 64")

    def measure_startup(self) -> None:
        node_count = self.node_count or self.choose(1000, 20)
        runs = self.harness.measure(Reprise(node_count), f"dunmere --tiles {node_count} --steps 1 --task-us 0:0")
        print_row(f"Start {node_count:,} nodes, run one step and exit, s", get_values(runs, "wall_seconds"),
                  "<= 15")
        runs = self.harness.measure(Reprise(node_count), f"dunmere --tiles {node_count} --steps 40 --task-mode sleep")
        print_row("Peak memory of the largest node after 40 steps, with its one tile of data, MB",
                  get_values(runs, "report.peak_rss_bytes", 1e-6), "<= 64")
        print_row("Sleeping tasks: steps/s", get_values(runs, "steps_per_second"))
        print_row("Timer overshoot per task, us", get_values(runs, "sleep_overshoot_us"))

    def compare_coastal(self, label: str, workload: str, core_count: int, goal: str = "") -> list[list[float]]:
        """Prints and returns the step rates: sequential first, which also gives the expected checksum."""
        systems = {"sequential": Reprise(options="--sequential"),
                   f"--workers {core_count}": Reprise(1, core_count)}
        if core_count > 1:
            systems[f"--nodes {core_count}"] = Reprise(core_count)
        results = self.harness.compare([(replace(system, program="coastal"), workload) for system in systems.values()])
        rates = [get_values(runs, "steps_per_second") for runs in results]
        for name, runs, rate in zip(systems, results, rates):
            print_row(f"{label}, {name}: steps/s", rate)
            if rate is not rates[0]:
                print_row("  over sequential", divide_values(rate, rates[0]), goal)
                print_row("  largest node, MB", get_values(runs, "report.peak_rss_bytes", 1e-6))
        return rates

    def measure_coastal(self) -> None:
        refinement_count = self.choose(4, 1)
        triangle_count = 8192 * 4 ** refinement_count
        self.compare_coastal(f"{triangle_count:,} triangles", f"--refine {refinement_count} --steps 90",
                             self.core_count, f">= {0.75 * self.core_count:g}")
        command = [str(self.harness.bin_directory / "reprise-triad")]
        core_counts = (1, self.core_count)
        results = self.harness.repeat(lambda count: self.harness.run_command(command, count, {}), core_counts)
        for count, runs in zip(core_counts, results):
            print_row(f"Triad, {count} threads: GB/s", get_values(runs, "gigabytes_per_second"))
        print_row("Bandwidth roofline, steps/s",
                  get_values(results[-1], "gigabytes_per_second", 1e9 / (COASTAL_BYTES_PER_TRIANGLE * triangle_count)))

    def measure_meshes(self) -> None:
        if self.mesh_directory is None:
            raise BenchmarkError("--mesh-directory is required")
        self.compare_coastal("96 triangles", f"--mesh {self.mesh_directory}/quarter_annulus.14 --steps 20000", 1)
        self.compare_coastal("Albemarle-Pamlico", f"--mesh {self.mesh_directory}/albemarle_pamlico.14 "
                             f"--refine {self.choose(4, 0)} --steps 42", self.core_count)

    def resume_run(self, case: tuple[int, str]) -> Summary:
        """Saves a checkpoint after `step_count` steps, and returns the summary of the run that resumes from it."""
        step_count, options = case
        workload = self.format_workload("dunmere", step_count + 2,
                                        f"--cells 32 --task-us 0:0 --checkpoint-every {step_count} {options}")
        with tempfile.TemporaryDirectory(dir=self.harness.scratch_directory) as directory:
            self.harness.run(self.get_cluster(), workload, run_directory=Path(directory, "run"))
            summary = self.harness.run(add_options(self.get_cluster(), "--resume"), workload,
                                       run_directory=Path(directory, "run"))
        skipped_count = summary["report"]["recoveries"][-1]["resumed_position"]
        if skipped_count < step_count * 37 * self.get_tile_count():
            raise BenchmarkError(f"'{workload}' resumed at position {skipped_count}, before step {step_count}")
        return {**summary, "ns_per_skipped_launch": 1e9 * summary["loop_seconds"] / skipped_count}

    def measure_fast_forward(self) -> None:
        step_count = self.choose(4000, 400)
        cases = [(step_count, ""), (step_count // 10, "--loop-state"), (step_count, "--loop-state")]
        plain, *registered = self.harness.repeat(self.resume_run, cases)
        print_row(f"Skip {step_count:,} steps, restore and run 2 more: ns per skipped launch",
                  get_values(plain, "ns_per_skipped_launch"), "<= 10")
        for (skipped_step_count, _), runs in zip(cases[1:], registered):
            print_row(f"The same with registered loop state, {skipped_step_count:,} steps: ms in total",
                      get_values(runs, "loop_seconds", 1e3))


GROUPS: dict[str, dict[str, Callable[[Measurements], None]]] = {
    "tracing": {"replayed-share": Measurements.measure_replayed_share,
                "changed-call": Measurements.measure_changed_call,
                "irregular-streams": Measurements.measure_irregular_streams,
                "long-runs": Measurements.measure_long_runs,
                "tracing-cost": Measurements.measure_tracing_cost,
                "slow-analysis": Measurements.measure_slow_analysis},
    "overhead": {"replayed-tasks": Measurements.measure_replayed_tasks,
                 "remote-launches": Measurements.measure_remote_launches,
                 "analyzed-tasks": Measurements.measure_analyzed_tasks,
                 "metg": Measurements.measure_metg},
    "messages": {"shared-memory": Measurements.measure_rounds,
                 "tcp": lambda measurements: measurements.measure_rounds(is_tcp=True),
                 "patterns": Measurements.measure_patterns},
    "placement": {"storm": lambda measurements: measurements.get_placement().measure_storm(),
                  "storm-baselines": lambda measurements: measurements.get_placement().measure_storm_baselines(),
                  "uneven": lambda measurements: measurements.get_placement().measure_uneven_loads(),
                  "even": lambda measurements: measurements.get_placement().measure_even_load(),
                  "slow-node": lambda measurements: measurements.get_placement().measure_slow_node(),
                  "changing-speeds": lambda measurements: measurements.get_placement().measure_changing_speeds()},
    "efficiency": {"efficiency": Measurements.measure_efficiency},
    "baselines": {"baselines": Measurements.measure_baselines},
    "slow-steps": {"event-steps": Measurements.measure_event_steps,
                   "large-checkpoints": Measurements.measure_large_checkpoints},
    "startup": {"startup": Measurements.measure_startup},
    "coastal": {"coastal": Measurements.measure_coastal},
    "meshes": {"meshes": Measurements.measure_meshes},
    "fast-forward": {"fast-forward": Measurements.measure_fast_forward},
}


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--build-directory", type=Path, default=Path(__file__).resolve().parent.parent / "build")
    common.add_argument("--repeats", type=int, default=3, help="runs of each command, at least 3")
    common.add_argument("--cores", type=int, default=16, help="cores of the parallel runs (default 16)")
    common.add_argument("--nodes", type=int, help="nodes, where the measurement leaves it open (default: --cores)")
    common.add_argument("--task-mode", choices=("spin", "sleep"), default="spin", help="of the dunmere comparisons")
    common.add_argument("--launcher-options", default="", help="for `reprise run`, such as '--hostfile hosts'")
    common.add_argument("--mesh-directory", type=Path, help="holds quarter_annulus.14 and albemarle_pamlico.14")
    common.add_argument("--seconds", type=float, default=10, help="of each run that times messages or METG")
    common.add_argument("--timeout", type=float, default=3600, help="seconds for one command")
    common.add_argument("--quick", action="store_true", help="small sizes, to check that the commands work")
    parser = argparse.ArgumentParser(description=__doc__)
    subparsers = parser.add_subparsers(dest="group", required=True)
    for group, names in GROUPS.items():
        subparser = subparsers.add_parser(group, parents=[common], help=", ".join(names))
        subparser.add_argument("--only", nargs="+", choices=list(names), default=list(names))
    parser.set_defaults(baseline_build=None)
    subparsers.choices["placement"].add_argument("--baseline-build", type=Path, help="a build to run alternately")
    arguments = parser.parse_args()
    for name, minimum in (("repeats", 3), ("cores", 1), ("nodes", 1)):
        if (value := getattr(arguments, name)) is not None and value < minimum:
            parser.error(f"--{name} must be at least {minimum}, got {value}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    exit_status = 0
    print_header()
    # Checkpoints go to the build directory's file system, because /tmp may be in memory.
    with tempfile.TemporaryDirectory(prefix="measure-", dir=arguments.build_directory) as scratch_directory:
        harness = Harness(arguments.build_directory.resolve() / "bin", Path(scratch_directory).resolve(),
                          arguments.repeats, arguments.timeout, arguments.launcher_options)
        measurements = Measurements(harness, arguments.cores, arguments.nodes, arguments.task_mode, arguments.quick,
                                    arguments.mesh_directory, 0 if arguments.quick else arguments.seconds,
                                    arguments.baseline_build)
        for name in arguments.only:
            try:
                GROUPS[arguments.group][name](measurements)
            except BenchmarkError as error:
                print(f"| {name}: a run failed; see standard error | | | | **failed** |", flush=True)
                print(f"{name}: {error}", file=sys.stderr)
                exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
