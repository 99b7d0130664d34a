#!/usr/bin/env python3
"""Varies each dimension of `reprise-bench shape` over three decades, and fails if the cost of a task is not level."""

import argparse
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from harness import BenchmarkError, Harness, Reprise, format_number, get_values


@dataclass(frozen=True)
class Dimension:
    """`arguments` has {} for the value. If `is_work`, a task's work grows with the value, which divides its cost."""
    arguments: str
    first_value: int = 1
    is_work: bool = False
    warmup_steps_per_value: int = 0


DIMENSIONS = [
    Dimension("--tiles {}", 16),
    Dimension("--launch index --tiles {}", 16),
    Dimension("--shared-input --tiles {}", 16),
    Dimension("--reduce --tiles {}", 16),
    Dimension("--temporary --tiles {}", 16),
    Dimension("--future-lag 2 --tiles {}", 16),
    Dimension("--fields {}", 2),
    Dimension("--cells {}", 16),
    Dimension("--blocks {}", 2),
    Dimension("--interleaved --blocks {}", 2),
    Dimension("--launch index --blocks {}", 2),
    Dimension("--reduce --blocks {}", 2),
    Dimension("--shared-input --blocks {}", is_work=True),  # Each task depends on every block of a tile.
    Dimension("--halos {}", is_work=True),
    Dimension("--tiles 1024 --neighbors {}", is_work=True),
    Dimension("--cells 4096 --halo-cells {}", is_work=True),
    Dimension("--variants {}", warmup_steps_per_value=4),
    Dimension("--blocks 2 --variants {}", warmup_steps_per_value=4),
    Dimension("--tiles 4 --max-repeats {}", 2),
    Dimension("--cells 1024 --transients {}", 100),
    Dimension("--cells 1024 --transients 1000 --idle-fields {}", 10),
    Dimension("--future-lag {}", warmup_steps_per_value=2),
]


def measure_task_cost(harness: Harness, system: Reprise, dimension: Dimension, value: int,
                      seconds: float) -> tuple[float, float]:
    """Returns the nanoseconds for a task and the replayed fraction, from runs of about `seconds`."""
    warmup_count = 6 + dimension.warmup_steps_per_value * value
    workload = f"shape {dimension.arguments.format(value)} --warmup-steps {warmup_count} --steps"
    rate = harness.run_unverified(system, f"{workload} {2 * warmup_count}")["steps_per_second"]
    summaries = harness.measure(system, f"{workload} {warmup_count + max(6, round(rate * seconds))}")
    return (statistics.median(get_values(summaries, "ns_per_task", 1 / value if dimension.is_work else 1)),
            statistics.median(get_values(summaries, "replayed_fraction")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("filters", nargs="*", default=[""], help="only the dimensions that contain one of these texts")
    parser.add_argument("--bin-directory", type=Path, default=Path(__file__).resolve().parents[1] / "build" / "bin")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--launcher-options", default="", help="for reprise run, such as '--tracing off'")
    parser.add_argument("--seconds", type=float, default=1, help="duration of each timed run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=120, help="seconds for each run")
    parser.add_argument("--max-ratio", type=float, default=8,
                        help="of a cost over that at any lower value; outgrowing the CPU caches accounts for 3 to 7")
    options = parser.parse_args()
    harness = Harness(options.bin_directory, Path(tempfile.gettempdir()), options.repeats, options.timeout,
                      options.launcher_options)
    print("| Dimension | First N | ns for a task (replayed) | 10 N | 100 N | 1,000 N | Ratio |\n" + "| --- " * 7 + "|")
    is_level = True
    for dimension in DIMENSIONS:
        if not any(text in dimension.arguments for text in options.filters):
            continue
        results = []
        for decade in range(4):
            try:
                results.append(measure_task_cost(harness, Reprise(options.nodes), dimension,
                                                 dimension.first_value * 10**decade, options.seconds))
            except BenchmarkError as error:
                print(error, file=sys.stderr)
                results.append((float("inf"), 0))
        ratio = max(cost / min(results[:index + 1])[0] for index, (cost, _) in enumerate(results))
        is_level = is_level and ratio <= options.max_ratio
        cells = " | ".join(f"{format_number(cost)} ({fraction:.0%})" for cost, fraction in results)
        print(f"| `{dimension.arguments.format('N')}` | {dimension.first_value} | {cells} | {ratio:.1f} |", flush=True)
    return 0 if is_level else 1


if __name__ == "__main__":
    sys.exit(main())
