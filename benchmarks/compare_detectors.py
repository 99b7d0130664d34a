#!/usr/bin/env python3
"""Compares repeat detectors on the token streams of reprise-bench, and prints Markdown tables."""

import argparse
import statistics
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import BenchmarkError, Harness, Reprise, Summary, format_number

DUNMERE = "dunmere --cells 32 --task-us 0:0"
WORKLOADS = {
    "dunmere": f"{DUNMERE} --dump-every 50", "implicit": f"{DUNMERE} --dump-every 50 --solver implicit",
    "index": f"{DUNMERE} --dump-every 50 --launch index", "stencil": "stencil", "intervals": "intervals",
    "rotation": "rotation", "wetting": "wetting", "hot-tiles": "hot-tiles", "temporaries": "temporaries",
    "scatter": "scatter", "convergence": "convergence", "period 7": "period --period 7",
    "period 30,000": "period --period 30000", "random": "random"}
TUNED = "suffix-array --window 131072 --block 65536 --visits 1"
DETECTORS = {
    **{f"chunking {length}": f"chunking --mean-length {length}" for length in (8, 16, 32, 64, 128, 256, 512)},
    "Apophenia, Legion's defaults": "suffix-array",
    "Apophenia, the paper's example": "suffix-array --window 2500 --block 500 --min-length 25 --max-length 200",
    **{f"Apophenia, tuned, at most {maximum}": f"{TUNED} --min-length {minimum} --max-length {maximum}"
       for minimum, maximum in ((2, 8), (5, 32), (5, 200))},
    "Apophenia, tuned, at most 32, earliest match": f"{TUNED} --min-length 5 --max-length 32 --earliest"}
CHANGE_COUNT = 10


def format_warmup(result: Summary) -> str:
    return "never" if result["warmup_task_count"] is None else f"{result['warmup_task_count']:,}"


def format_mismatch_cost(result: Summary) -> str:
    costs = result["mismatch_costs"]
    return "-" if result["steady_replayed_fraction"] < 0.01 else f"{statistics.mean(costs):,.0f} ({max(costs):,})"


METRICS: dict[str, Callable[[Summary], str]] = {
    "Replayed in the second half, %": lambda result: format_number(100 * result["steady_replayed_fraction"]),
    "Warm-up, tasks": format_warmup,
    "Tasks analyzed for each mismatch, mean (maximum)": format_mismatch_cost,
    "Nanoseconds for each token, inline + mining":
        lambda result: f"{result['inline_ns_per_token']:,.0f} + {result['background_ns_per_token']:,.0f}",
    "MB half way / at the end":
        lambda result: f"{result['half_way_bytes'] / 1e6:.1f} / {result['peak_bytes'] / 1e6:.1f}",
    "Mean length of a replayed segment, tokens": lambda result: format_number(result["mean_replayed_length"])}


def compare_detectors(harness: Harness, arguments: argparse.Namespace) -> None:
    detectors = {options: options for options in arguments.detector} or DETECTORS
    workloads = {name: WORKLOADS[name] for name in arguments.workload} or WORKLOADS

    def capture_tokens(name: str) -> Path:
        path = harness.scratch_directory / f"{list(workloads).index(name)}.tokens"
        harness.run_unverified(Reprise(options="--sequential"),
                               f"{workloads[name]} --tiles {arguments.tiles} --steps {arguments.steps} "
                               f"--token-file {path}")
        return path

    def evaluate_detector(options: str, path: Path) -> Summary:
        return harness.run_command([str(harness.bin_directory / "reprise-detectors"), "--tokens", str(path),
                                    "--changes", str(CHANGE_COUNT), *options.split()], None, {})

    with ThreadPoolExecutor(arguments.jobs) as executor:
        paths = list(executor.map(capture_tokens, workloads))
        futures = {label: [executor.submit(evaluate_detector, options, path) for path in paths]
                   for label, options in detectors.items()}
        results = {label: [future.result() for future in row] for label, row in futures.items()}
    for title, format_cell in METRICS.items():
        print(f"\n{title}\n\n| | {' | '.join(workloads)} |\n|{' --- |' * (len(workloads) + 1)}")
        for label, row in results.items():
            print(f"| {label} | {' | '.join(map(format_cell, row))} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/bin"), help="holds the built programs")
    parser.add_argument("--steps", type=int, default=160, help="steps of each workload")
    parser.add_argument("--tiles", type=int, default=800, help="tiles of each captured workload")
    parser.add_argument("--jobs", type=int, default=4, help="detectors that run at once")
    parser.add_argument("--workload", action="append", default=[], choices=WORKLOADS, help="only this; may repeat")
    parser.add_argument("--detector", action="append", default=[],
                        help="arguments of reprise-detectors, in place of the standard list; may repeat")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        try:
            compare_detectors(Harness(arguments.bin_directory, Path(directory), 1, 1800, ""), arguments)
        except BenchmarkError as error:
            print(error, file=sys.stderr)
            return 1
    return 0


if __name__ == "__main__":
    sys.exit(main())
