#!/usr/bin/env python3
"""Times histories, forcing and grids with land. Needs xarray and netCDF4. docs/benchmarks.md describes the groups."""

import argparse
import hashlib
import json
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xarray

from harness import (Summary, create_mpi_command, divide_values, get_cpus, get_values, pin_command, print_header,
                     print_row)

SOURCE_DIRECTORY = Path(__file__).resolve().parent
NODE_DIRECTORIES = (".", "second", "third")


@dataclass
class Runner:
    """Runs programs in the current directory, which is a temporary one."""
    build_directory: Path
    repeat_count: int
    scale: float
    port: int

    def scale_count(self, count: int) -> int:
        return max(1, round(count * self.scale))

    def get_program(self, name: str) -> str:
        return str(self.build_directory / "bin" / name)

    def run_command(self, command: Sequence[str]) -> Summary:
        environment = {**os.environ, "PYTHONPATH": str(next(self.build_directory.glob("lib/python3*/*-packages"), ""))}
        start = time.monotonic()
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        if result.returncode != 0:
            raise SystemExit(f"{shlex.join(command)} exited with status {result.returncode}:\n{result.stderr}")
        return {**json.loads((result.stdout or "{}").splitlines()[-1]), "wall_seconds": time.monotonic() - start}

    def run_program(self, node_count: int, worker_count: int, command: str, options: str = "") -> Summary:
        """Unless `options` has --resume, starts without a run directory and a history."""
        for path in ("run", "history.zarr") if "--resume" not in options else ():
            shutil.rmtree(path, ignore_errors=True)
        program, *arguments = command.split()
        launcher = [self.get_program("reprise"), "run", "--quiet", "--run-directory=run", f"--nodes={node_count}",
                    f"--workers={worker_count}", *options.split(), "--", self.get_program(program)]
        return self.run_command(pin_command(launcher + arguments, get_cpus(node_count * worker_count)))

    def run_on_separate_disks(self, command: str, options: str, expected_status: int) -> Summary:
        """Runs one node in each directory of NODE_DIRECTORIES, with its own loopback address."""
        hosts = ",".join(f"127.0.0.{index + 1}" for index in range(len(NODE_DIRECTORIES)))
        program, *arguments = command.split()
        launcher = [self.get_program("reprise"), "node", "--quiet", "--run-directory=run", f"--hosts={hosts}",
                    f"--port={self.port}", f"--secret-file={Path('secret').resolve()}", "--workers=1", *options.split()]
        start = time.monotonic()
        nodes = [subprocess.Popen([*launcher, f"--index={index}", "--", self.get_program(program), *arguments],
                                  cwd=directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
                 for index, directory in enumerate(NODE_DIRECTORIES)]
        output = "".join(node.communicate()[0] for node in nodes)
        summaries = [line for line in output.splitlines() if line.startswith("{")]
        if nodes[0].returncode != expected_status or not summaries:
            raise SystemExit(f"{command} exited with status {nodes[0].returncode}:\n{output}")
        return {**json.loads(summaries[-1]), "wall_seconds": time.monotonic() - start}

    def compare(self, measure: Callable[[str], Summary], keys: Sequence[str]) -> list[list[Summary]]:
        """Measures every key in turn, `repeat_count` times. Returns the results of each key."""
        rounds = [[measure(key) for key in keys] for _ in range(self.repeat_count)]
        return [list(results) for results in zip(*rounds)]


def check_equal(description: str, values: Sequence[str]) -> None:
    if len({value.lower() for value in values}) != 1:
        raise SystemExit(f"{description} differ: {', '.join(values)}")


def check_checksums(*groups: Sequence[Summary]) -> None:
    check_equal("the checksums", [summary["checksum"] for group in groups for summary in group])


def hash_history() -> str:
    digest = hashlib.sha256()
    for path in sorted(Path("history.zarr").rglob("*")):
        digest.update(os.fsencode(path) + (path.read_bytes() if path.is_file() else b""))
    return digest.hexdigest()


def divide_members(numerators: Sequence[Summary], denominators: Sequence[Summary], member: str) -> list[float]:
    return divide_values(get_values(numerators, member), get_values(denominators, member))


def write_lagoon_wind() -> None:
    """Hourly for two days on a grid of 2 km, around the 4 and 3 m/s of the run without the file."""
    hours, metres = np.arange(49.0), np.arange(-2000.0, 36000, 2000)
    gusts = np.sin(np.add.outer(hours, np.add.outer(metres / 7000, metres / 5000))).astype("f4")
    means = {"u10": 4, "v10": 3}
    xarray.Dataset({name: (("time", "y", "x"), mean + gusts, {"units": "m s-1"}) for name, mean in means.items()},
                   {"time": ("time", hours, {"units": "hours since 2024-03-01"}),
                    **{name: (name, metres, {"units": "m"}) for name in "yx"}}).to_netcdf("wind.nc")


def write_forcing(side_length: int, step_count: int, record_interval: int) -> None:
    """For the programs of data/records.cpp."""
    seconds = np.arange(0.0, step_count + record_interval, record_interval)
    cells = np.arange(side_length)
    wind = np.sin(np.add.outer(seconds / 300, np.add.outer(cells / 70, cells / 50))).astype("f4")
    xarray.Dataset({"wind": (("time", "y", "x"), wind)},
                   {"time": ("time", seconds, {"units": "seconds since 1970-01-01"})}).to_netcdf("forcing.nc")


def measure_coastal(runner: Runner) -> None:
    write_lagoon_wind()
    command = f"coastal --refine 4 --tiles 328 --steps {runner.scale_count(3000)}"

    def run_coastal(arguments: str, node_count: int = 16, worker_count: int = 1) -> Summary:
        return {**runner.run_program(node_count, worker_count, f"{command} {arguments}"), "history": hash_history()}

    history_arguments, wind_arguments = "--history history.zarr --snapshot-interval 100", "--wind-field wind.nc"
    plain, history, wind = runner.compare(run_coastal, ["", history_arguments, wind_arguments])
    check_checksums(plain, history)
    check_equal("the histories", [summary["history"] for summary in history])
    check_checksums(wind, [run_coastal(wind_arguments, 1, 16)])
    print_row("`coastal` on 16 nodes: steps/s", get_values(plain, "steps_per_second"))
    print_row("With a record every 100 steps, over that", divide_members(history, plain, "steps_per_second"), ">= 0.9")
    print_row("With an hourly gridded wind, over that", divide_members(wind, plain, "steps_per_second"), ">= 0.97")


def measure_long_history(runner: Runner) -> None:
    record_count, added_count = max(10, runner.scale_count(10000)), runner.scale_count(500)
    write_forcing(8, 2 * record_count + 10 * added_count * runner.repeat_count + 100, 1000)
    for arrangement in ("shared", "coordinator", "separate disks", "separate disks, failed"):
        counts = {"short": 0, "long": 0}

        def run_records(count: int, options: str) -> Summary:
            if arrangement in ("shared", "coordinator"):
                options += f" --output-location={arrangement}"
                return runner.run_program(2, 1, f"records-cpp {count} 1 2", options)
            status = int(arrangement.endswith("failed"))
            return runner.run_on_separate_disks(f"records-cpp {count} 1 2 {status}", options, status)

        def start_run(name: str, count: int) -> None:
            shutil.rmtree(name, ignore_errors=True)
            for directory in NODE_DIRECTORIES:
                os.makedirs(Path(name, directory), exist_ok=True)
                shutil.copy("forcing.nc", Path(name, directory))
            Path(name, "secret").touch(0o600)
            Path(name, "secret").write_text(os.urandom(16).hex())
            counts[name] = 0
            for part in (count - 4, 1, 1, 1, 1):  # Both runs then have as many checkpoints as a run keeps.
                extend_run(name, part)

        def extend_run(name: str, count: int) -> Summary:
            os.chdir(name)
            old_packs = set(Path("run").rglob("*.pack"))
            summary = run_records(counts[name] + count, "--resume" if counts[name] != 0 else "")
            counts[name] += count
            with xarray.open_dataset("history.zarr", engine="zarr", decode_times=False) as history:
                if not np.array_equal(history.time, np.arange(counts[name]) + 1):
                    raise SystemExit(f"the history does not have the times from 1 to {counts[name]}")
            packs, copies = set(Path("run").rglob("[0-9]*.pack")), set(Path("run").rglob("output-*.pack"))
            for member, paths in (("new_bytes", packs - old_packs), ("bytes", packs), ("copy_bytes", copies)):
                summary[member] = sum(path.stat().st_size for path in paths)
            os.chdir("..")
            return summary

        def measure_extensions(name: str) -> Summary:
            if name == "short" or counts[name] == 0:
                start_run(name, 10 if name == "short" else record_count)
            resumed = extend_run(name, 1)
            seconds = extend_run(name, added_count + 1)["wall_seconds"] - resumed["wall_seconds"]
            return {**resumed, "append_ms": 1000 * seconds / added_count}

        short, long = runner.compare(measure_extensions, list(counts))
        for member, title in (("append_ms", "append, ms"), ("wall_seconds", "resume, s"),
                              ("new_bytes", "its checkpoints, bytes"), ("bytes", "all checkpoints, bytes")):
            print_row(f"{arrangement}: {title} at record 10", get_values(short, member))
            print_row(f"At record {record_count:,}, over that", divide_members(long, short, member), "<= 1.2")
        print_row("Copies of the records then, bytes", get_values(long, "copy_bytes"))


def measure_land(runner: Runner) -> None:
    full, masked = runner.compare(lambda mode: runner.run_program(4, 1, f"land-grid {mode} {runner.scale_count(1000)}"),
                                  ["full", "masked"])
    check_checksums(full, masked)
    print_row("The full grid on 4 nodes: seconds", get_values(full, "seconds"))
    print_row("Without its land: tiles, over those of the full grid", divide_members(masked, full, "tiles"))
    print_row("Time, over that of the full grid", divide_members(masked, full, "seconds"), "<= 0.3")


def measure_languages(runner: Runner) -> None:
    programs = {"C++": "records-cpp", "C": "records-c", "Fortran": "records-fortran",
                "Python": f"{sys.executable} {SOURCE_DIRECTORY}/data/records.py"}
    for side_length, step_count, record_interval, tile_count in ((16, 100000, 1000, 4), (2048, 1000, 50, 64)):
        step_count = runner.scale_count(step_count)
        write_forcing(side_length, step_count, record_interval)

        def run_language(language: str) -> Summary:
            summary = runner.run_program(4, 1, f"{programs[language]} {step_count} {record_interval} {tile_count}")
            return {**summary, "history": hash_history()}

        results = runner.compare(run_language, list(programs))
        check_checksums(*results)
        check_equal("the histories", [summary["history"] for summaries in results for summary in summaries])
        for language, summaries in zip(programs, results):
            print_row(f"{language}, {side_length} cells a side: ms for a step",
                      get_values(summaries, "wall_seconds", 1000 / step_count))


def measure_ocean(runner: Runner) -> None:
    grid = "grid_x=512 grid_y=1024 tile_x=128 contiguous_rows=1 warmup_steps=4"
    data_arguments = "forcing_interval=12 history_interval=50"
    step_count = runner.scale_count(2500)

    def run_ocean(arguments: str, options: str = "") -> Summary:
        return runner.run_program(2, 8, f"ocean {grid} tile_y=64 timed_steps={step_count} {arguments}", options)

    def run_version(version: str) -> Summary:
        if version != "MPI":
            return run_ocean(data_arguments)
        command = [runner.get_program("ocean-mpi"), *grid.split(), "tile_y=256", "timed_steps=30"]
        return runner.run_command(create_mpi_command(command, 16, 16))

    shutil.rmtree("forcing.zarr", ignore_errors=True)
    run_ocean(f"{data_arguments} writes_forcing=1", "--checkpoint-interval=0")
    mpi, reprise = runner.compare(run_version, ["MPI", "Reprise"])
    # MPI would take too long for all steps.
    check_checksums(mpi, [run_ocean(f"{data_arguments} timed_steps=30")])
    plain = run_ocean("", "--checkpoint-interval=0")
    check_checksums(reprise, [plain])
    print_row("`ocean` on plain MPI: ms for a step", get_values(mpi, "step_ms"))
    print_row("On 2 nodes of 8 workers, one run without checkpoints and files", get_values([plain], "step_ms"))
    print_row("With checkpoints, forcing and a history", get_values(reprise, "step_ms"))
    print_row("That rate over MPI's", divide_members(mpi, reprise, "step_ms"), ">= 2.0")


GROUPS = {"coastal": measure_coastal, "long-history": measure_long_history, "land": measure_land,
          "languages": measure_languages, "ocean": measure_ocean}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=Path, default=SOURCE_DIRECTORY.parent / "build")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the step counts")
    parser.add_argument("--port", type=int, default=7400, help="the first of five ports for nodes on separate disks")
    parser.add_argument("groups", nargs="+", choices=GROUPS)
    options = parser.parse_args()
    runner = Runner(options.build_directory.resolve(), options.repeats, options.scale, options.port)
    print_header()
    for group in options.groups:
        with tempfile.TemporaryDirectory(dir=runner.build_directory) as directory:
            os.chdir(directory)
            GROUPS[group](runner)


if __name__ == "__main__":
    main()
