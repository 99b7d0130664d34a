#!/usr/bin/env python3
"""Times the ocean model on Reprise against plain MPI, alternately and on the same cores, and compares checksums."""

import argparse
import json
import math
import re
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from harness import Summary, create_mpi_command, format_range, get_cpus, pin_command

# The columns for each core, and a step count that takes 10 s or more in the fastest version.
SIZES = {"small": (32, 24, 2800), "large": (128, 256, 90)}


@dataclass(frozen=True)
class Version:
    size: str
    system: str  # "MPI", "nodes" of one worker, or the "workers" of one node.
    arguments: str = ""

    def __str__(self) -> str:
        return f"{self.size} {self.system} {self.arguments}".strip()


VERSIONS = [
    Version("small", "nodes", "declarations=0"),
    Version("small", "nodes"),
    Version("small", "workers"),
    Version("large", "MPI", "huge_pages=1"),
    Version("large", "nodes", "declarations=1 tile_y=16"),
    Version("large", "workers", "declarations=1 tile_y=16"),
    Version("large", "nodes"),
    Version("large", "workers", "tile_y=16"),
    Version("large", "workers", "tile_y=64"),
]


def run_version(version: Version, options: argparse.Namespace) -> Summary:
    width, height, step_count = SIZES[version.size]
    count_x = max(count for count in range(1, math.isqrt(options.cores) + 1) if options.cores % count == 0)
    arguments = (f"grid_x={width * count_x} grid_y={height * options.cores // count_x} tile_x={width} tile_y={height} "
                 f"contiguous_rows=1 warmup_steps={step_count // 20} "
                 f"timed_steps={math.ceil(step_count * options.scale)} {version.arguments}").split()
    programs = options.build_directory / "bin"
    with tempfile.TemporaryDirectory(dir=options.build_directory) as directory:
        if version.system == "MPI":
            command = create_mpi_command([f"{programs}/ocean-mpi", *arguments], options.cores, options.cores)
        else:
            node_count = options.cores if version.system == "nodes" else 1
            command = pin_command([f"{programs}/reprise", "run", "--quiet", f"--nodes={node_count}",
                                   f"--run-directory={directory}", "--", f"{programs}/ocean", *arguments],
                                  get_cpus(options.cores))
        summary: Summary = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=Path(__file__).resolve().parent.parent / "build")
    parser.add_argument("--cores", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the step counts")
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression that selects versions")
    options = parser.parse_args()
    print("| Version | Step, ms | Speedup over MPI |\n| --- | --- | --- |")
    for size in SIZES:
        selected = [version for version in VERSIONS
                    if version.size == size and re.search(options.pattern, str(version))]
        versions = [Version(size, "MPI"), *selected] if selected else []
        rounds = [[run_version(version, options) for version in versions] for _ in range(options.repeats)]
        for index, version in enumerate(versions):
            for results in rounds:
                if results[index]["checksum"] != results[0]["checksum"]:
                    raise SystemExit(f"{version}: the result is {results[index]}, and {results[0]} on MPI")
            times = [results[index]["step_ms"] for results in rounds]
            speedups = [results[0]["step_ms"] / results[index]["step_ms"] for results in rounds]
            print(f"| {version} | {format_range(times)} | {format_range(speedups)} |", flush=True)


if __name__ == "__main__":
    main()
