#!/usr/bin/env python3
"""Times the examples of the porting guide against their MPI versions, alternately and on the same cores."""

import argparse
import json
import math
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

from harness import create_mpi_command, get_cpus, pin_command

CASES = ("advection 128 1400000", "advection 512 100000", "advection 4096 2000",
         "poisson 64 3400", "poisson 256 320", "poisson 1024 15")


def run_program(command: Sequence[str]) -> dict[str, float]:
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    summary: dict[str, float] = json.loads(output.splitlines()[-1])
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path(__file__).resolve().parent.parent / "build")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("cases", nargs="*", default=CASES, help="'PROGRAM CELLS_PER_SIDE STEP_OR_SOLVE_COUNT'")
    options = parser.parse_args()
    programs = options.build_directory / "bin"
    for case in options.cases:
        name, *arguments = case.split()
        for _ in range(options.repeats):
            mpi = run_program(create_mpi_command([f"{programs}/{name}-mpi", *arguments], options.cores, options.cores))
            line = f"{case}: MPI {mpi['seconds']:.2f} s"
            for node_count in (options.cores, 1):
                with tempfile.TemporaryDirectory(dir=options.build_directory) as directory:
                    command = [f"{programs}/reprise", "run", "--quiet", f"--nodes={node_count}",
                               f"--run-directory={directory}", "--", f"{programs}/{name}", *arguments,
                               str(options.cores)]
                    summary = run_program(pin_command(command, get_cpus(options.cores)))
                if not math.isclose(summary["result"], mpi["result"], rel_tol=1e-7 if name == "poisson" else 0):
                    raise SystemExit(f"{case}: the result is {summary['result']}, and {mpi['result']} on MPI")
                line += f"; --nodes {node_count}: {summary['seconds'] / mpi['seconds']:.2f} times that"
            print(line, flush=True)


if __name__ == "__main__":
    main()
