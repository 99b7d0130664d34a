#!/usr/bin/env python3
"""Times the examples of the porting guide against their MPI versions, alternately and on the same cores."""

import argparse
import json
import math
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from harness import create_mpi_command, format_range, get_cpus, pin_command

CASES = ("advection 128 1400000", "advection 512 100000", "advection 4096 2000",
         "poisson 64 3400", "poisson 256 320", "poisson 1024 15")


def run_program(command: Sequence[str]) -> dict[str, float]:
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    summary: dict[str, float] = json.loads(output.splitlines()[-1])
    return summary


def measure_ratios(case: str, node_counts: Sequence[int], options: argparse.Namespace) -> list[float]:
    """Runs `case` once on MPI and once on each node count. Returns MPI's seconds, then each other time over that."""
    name, side, count = case.split()
    arguments = [side, str(math.ceil(int(count) * options.scale))]
    programs = options.build_directory / "bin"
    mpi = run_program(create_mpi_command([f"{programs}/{name}-mpi", *arguments], options.cores, options.cores))
    values = [mpi["seconds"]]
    for node_count in node_counts:
        with tempfile.TemporaryDirectory(dir=options.build_directory) as directory:
            command = [f"{programs}/reprise", "run", "--quiet", f"--nodes={node_count}", f"--run-directory={directory}",
                       "--", f"{programs}/{name}", *arguments, str(options.cores)]
            summary = run_program(pin_command(command, get_cpus(options.cores)))
        if not math.isclose(summary["result"], mpi["result"], rel_tol=1e-7 if name == "poisson" else 0):
            raise SystemExit(f"{case}: the result is {summary['result']}, and {mpi['result']} on MPI")
        values.append(summary["seconds"] / mpi["seconds"])
    return values


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path(__file__).resolve().parent.parent / "build")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the step and solve counts")
    parser.add_argument("cases", nargs="*", default=CASES, help="'PROGRAM CELLS_PER_SIDE STEP_OR_SOLVE_COUNT'")
    options = parser.parse_args()
    node_counts = sorted({options.cores, min(4, options.cores), 1}, reverse=True)
    print("| Case | MPI, s | " + " | ".join(f"--nodes {count}" for count in node_counts) + " |")
    print("| --- " * (2 + len(node_counts)) + "|")
    for case in options.cases:
        rounds = [measure_ratios(case, node_counts, options) for _ in range(options.repeats)]
        print(f"| {case} | " + " | ".join(map(format_range, zip(*rounds))) + " |", flush=True)


if __name__ == "__main__":
    main()
