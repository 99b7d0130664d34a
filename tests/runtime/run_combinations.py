#!/usr/bin/env python3
"""Runs seeds of combination_program under kills, stops and resumes in other modes, and compares them with --sequential.

The output, the status and the files of each run must be equal. A failed seed keeps its directory.
"""

import argparse
import collections
import contextlib
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TIMEOUT_SECONDS = 120
STOPPED_STATUS = 143


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


def list_programs(launcher_pid: int, program: Path) -> list[int]:
    pids: list[int] = []
    for pid in list_descendants(launcher_pid):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/{pid}/exe") == str(program):
                pids.append(pid)
    return pids


def choose_mode(generator: random.Random) -> list[str]:
    if generator.random() < 0.15:
        return ["--sequential"]
    return ["--nodes", str(generator.choice([1, 2, 2, 3, 4])), "--workers", str(generator.choice([1, 2, 2, 3])),
            "--transport", generator.choice(["auto", "tcp"])]


def read_files(directory: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


class Combination:
    def __init__(self, reprise: Path, program: Path, seed: int) -> None:
        self.reprise, self.program, self.seed = reprise, program, seed
        self.generator = random.Random(seed)
        self.directory = Path(tempfile.mkdtemp(prefix=f"combination-{seed}-"))
        self.events: list[str] = []

    def run_program(self, name: str, options: list[str], fault: str = "") -> int:
        work_directory = self.directory / name
        work_directory.mkdir(exist_ok=True)
        command = [str(self.reprise), "run", "--run-directory", f"../{name}-run", *options, "--", str(self.program),
                   str(self.seed), str(self.seed)]
        with open(self.directory / f"{name}.out", "a") as output, open(self.directory / f"{name}.err", "a") as error:
            print(*command, fault, file=error, flush=True)
            with subprocess.Popen(command, cwd=work_directory, stdout=output, stderr=error) as launcher:
                if fault:
                    self.inject_fault(launcher, fault)
                try:
                    return launcher.wait(TIMEOUT_SECONDS)
                except subprocess.TimeoutExpired:
                    launcher.kill()
                    return -signal.SIGKILL

    def inject_fault(self, launcher: subprocess.Popen[bytes], fault: str) -> None:
        delay_seconds, victim_index = self.generator.uniform(0.05, 0.5), self.generator.randrange(12)
        while launcher.poll() is None and not list_programs(launcher.pid, self.program):
            time.sleep(0.005)
        time.sleep(delay_seconds)
        if not (pids := list_programs(launcher.pid, self.program)):
            return
        self.events.append(fault)
        with contextlib.suppress(ProcessLookupError):
            if fault == "kill":
                os.kill(pids[victim_index % len(pids)], signal.SIGKILL)
            else:
                launcher.terminate()

    def check_results(self) -> bool:
        expected_status = self.run_program("expected", ["--sequential"])
        interval = ["--checkpoint-interval", "0.05"]
        fault = self.generator.choice(["", "kill", "stop", "stop"])
        status = self.run_program("actual", [*choose_mode(self.generator), *interval], fault)
        if fault == "stop" and status == STOPPED_STATUS:
            # A stop during the start-up saves nothing.
            is_saved = "stopped without a checkpoint" not in (self.directory / "actual.err").read_text()
            self.events.append("resume" if is_saved else "overwrite")
            status = self.run_program("actual", [*choose_mode(self.generator), *interval, "--" + self.events[-1]])
        if (expected_status, status) != (0, 0) or \
                (self.directory / "expected.out").read_text() != (self.directory / "actual.out").read_text() or \
                read_files(self.directory / "expected") != read_files(self.directory / "actual"):
            print(f"seed {self.seed} differs, with status {status}: see {self.directory}", flush=True)
            return False
        shutil.rmtree(self.directory)
        return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reprise", type=Path)
    parser.add_argument("program", type=Path)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()

    def check_seed(seed: int) -> list[str]:
        combination = Combination(arguments.reprise.resolve(), arguments.program.resolve(), seed)
        return ["equal" if combination.check_results() else "different", *combination.events]

    with ThreadPoolExecutor(arguments.jobs) as pool:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
        counts = collections.Counter(event for events in pool.map(check_seed, seeds) for event in events)
    print(", ".join(f"{event}: {count}" for event, count in sorted(counts.items())))
    return 1 if counts["different"] != 0 else 0


if __name__ == "__main__":
    sys.exit(main())
