#!/usr/bin/python3
"""Runs cases on the installation PREFIX, and fails if an outcome differs from the one that open-bugs.txt expects."""

import argparse
import fnmatch
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from harness.compiler import PROGRAM_CACHE_VARIABLE
from harness.scenario import PYTHON
from harness.verdict import Outcome

DIRECTORY = Path(__file__).resolve().parent
CASE_TIMEOUT_SECONDS = 280
SKIP_STATUS = 77
INTERPRETERS = {".py": [PYTHON], ".sh": ["bash"], ".toml": [PYTHON, "-m", "harness.differential"]}
ISOLATION = ["setpriv", "--pdeathsig=KILL", "unshare", "--pid", "--net", "--uts", "--mount-proc", "--kill-child"]
# The shell stays the first process of the PID namespace, and so reaps orphans.
SETUP_SCRIPT = (
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && mount -t tmpfs -o mode=755 tmpfs /run && "$@"; exit'
)
SEVERITIES = [Outcome.PASSES, Outcome.STOPS, Outcome.FAILS, Outcome.ERROR]


class Expectation(NamedTuple):
    outcome: Outcome = Outcome.PASSES
    depends_on_timing: bool = False

    def accepts_outcome(self, outcome: Outcome) -> bool:
        is_milder = SEVERITIES.index(outcome) < SEVERITIES.index(self.outcome)
        return outcome == self.outcome or (is_milder and self.depends_on_timing)


def read_expectations() -> dict[str, Expectation]:
    rows = [line.partition("#")[0].split() for line in (DIRECTORY / "open-bugs.txt").read_text().splitlines()]
    return {row[0]: Expectation(Outcome[row[1].upper()], row[2:] == ["timing"]) for row in rows if row}


def create_environment(prefix: Path, program_cache: Path, temporary_directory: Path) -> dict[str, str]:
    environment = {name: value for name, value in os.environ.items() if not name.startswith(("SLURM_", "PMI"))}
    return environment | {
        "PATH": f"{prefix}/bin:{os.environ['PATH']}",
        "PKG_CONFIG_PATH": f"{prefix}/lib/pkgconfig",
        "PYTHONPATH": ":".join(map(str, [*prefix.glob("lib/python3*/*-packages"), DIRECTORY, DIRECTORY / "programs"])),
        "PYTHONDONTWRITEBYTECODE": "1",
        "OPENBLAS_NUM_THREADS": "1",
        "TMPDIR": str(temporary_directory),
        PROGRAM_CACHE_VARIABLE: str(program_cache),
    }


def run_case(script: Path, options: argparse.Namespace) -> tuple[Outcome, str]:
    """Returns the outcome and the output of `script`."""
    directory = Path(tempfile.mkdtemp(prefix="reprise-bug-"))
    directory.chmod(0o755)
    temporary_directory = Path(tempfile.mkdtemp(prefix="tmp-"))
    temporary_directory.chmod(0o1777)
    command = [*ISOLATION, "bash", "-c", SETUP_SCRIPT, "bash", *INTERPRETERS[script.suffix], str(script)]
    command += [str(options.prefix), *(["--control"] if options.control else [])]
    with tempfile.TemporaryFile("w+", errors="replace") as output:
        try:
            status = subprocess.call(
                command,
                cwd=directory,
                env=create_environment(options.prefix, options.program_cache, temporary_directory),
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                timeout=CASE_TIMEOUT_SECONDS,
            )
        except subprocess.TimeoutExpired:
            status = Outcome.ERROR
            output.write(f"no end within {CASE_TIMEOUT_SECONDS} s\n")
        output.seek(0)
        text = output.read().strip()
    if options.keep:
        print(f"the files of {script.parent.name} are in {directory}")
    else:
        subprocess.check_call(["rm", "-rf", directory, temporary_directory])
    return Outcome(status) if status in list(Outcome) else Outcome.ERROR, text


def check_case(script: Path, expectation: Expectation, options: argparse.Namespace) -> bool:
    start_time = time.monotonic()
    outcome, text = run_case(script, options)
    is_expected = expectation.accepts_outcome(outcome)
    summary = f"{outcome.name.lower():6} {script.parent.name} ({time.monotonic() - start_time:.0f} s)"
    if is_expected:
        print(f"{summary}: {''.join(text.splitlines()[-1:])[:300]}", flush=True)
    else:
        details = "".join(f"\n    {line[:600]}" for line in text.splitlines()[-30:])
        print(
            f"{summary}: UNEXPECTED, since the expected outcome is '{expectation.outcome.name.lower()}'{details}",
            flush=True,
        )
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prefix", type=lambda text: Path(text).resolve(), metavar="PREFIX")
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="PATTERN", help="names, with shell wildcards")
    parser.add_argument("--control", action="store_true", help="omit each trigger, and expect every case to pass")
    parser.add_argument("--keep", action="store_true", help="keep the directory of each case")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--program-cache", type=Path, help="keeps the shared programs; empty it when PREFIX changes")
    options = parser.parse_intermixed_args()
    scripts = {script.parent.name: script for script in sorted(DIRECTORY.glob("cases/*/case.*"))}
    expectations = read_expectations()
    if unknown_names := sorted(expectations.keys() - scripts.keys()):
        parser.error(f"open-bugs.txt lists cases that do not exist: {unknown_names}")
    names = [name for name in scripts if any(fnmatch.fnmatch(name, pattern) for pattern in options.patterns)]
    if not names:
        parser.error(f"no case matches {options.patterns}")
    if subprocess.call([*ISOLATION, "true"]) != 0:
        print("skipped: the cases need root, for their namespaces")
        return SKIP_STATUS
    if options.control:
        expectations = {}
    with tempfile.TemporaryDirectory() as default_cache, ThreadPoolExecutor(options.jobs) as executor:
        options.program_cache = Path(options.program_cache or default_cache).resolve()
        options.program_cache.mkdir(exist_ok=True)
        results = list(
            executor.map(lambda name: check_case(scripts[name], expectations.get(name, Expectation()), options), names)
        )
    print(f"{sum(results)} of {len(results)} cases have the expected outcome")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
