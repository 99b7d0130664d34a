#!/usr/bin/env python3
"""Repeats tests while all cores are busy. By default these are the tests in the files that differ from BASE."""

import argparse
import collections
import contextlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SKIP_STATUS = 77


def read_output_lines(*command: str) -> list[str]:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()


def get_test_patterns(path: Path) -> list[str]:
    """Returns regular expressions for the names of the tests that the file `path` defines."""
    if path.is_relative_to("tests/bugs/cases"):
        return [rf"^Bugs\.{re.escape(path.parts[3])}$"]
    if path.is_relative_to("tests/promises"):
        return [r"^Promises\."]
    if path.is_relative_to("tests/python") and path.suffix == ".py":
        return [r"^Python\."]
    tests = re.findall(r"^TEST(?:_[FP])?\((\w+),\s*(\w+)\)", path.read_text(errors="replace"), re.MULTILINE)
    return [rf"\b{suite}\.{name}\b" for suite, name in tests]


def get_changed_test_patterns(base: str) -> list[str]:
    paths = read_output_lines("git", "diff", "--name-only", "--diff-filter=d", base, "--", "tests")
    paths += read_output_lines("git", "ls-files", "--others", "--exclude-standard", "tests")
    return [pattern for path in paths for pattern in get_test_patterns(Path(path))]


def run_test(test: dict[str, Any]) -> str:
    properties = {entry["name"]: entry["value"] for entry in test["properties"]}
    command = ["timeout", "--verbose", "--signal=KILL", str(properties.get("TIMEOUT", 0))]
    command += ["env", *properties.get("ENVIRONMENT", []), *test["command"]]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    if result.returncode == SKIP_STATUS or "[  SKIPPED ]" in result.stdout:
        return "skipped"
    if result.returncode != 0:
        print(f"{test['name']} failed:\n{result.stdout}", flush=True)
    return "passed" if result.returncode == 0 else "failed"


def main() -> int:
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", default="build")
    parser.add_argument("--base", default="HEAD")
    parser.add_argument("--tests", default="", help="a regular expression for the names of the tests")
    parser.add_argument("--count", type=int, default=20, help="runs of each test")
    parser.add_argument("--jobs", type=int, default=core_count)
    options = parser.parse_args()
    patterns = [options.tests] if options.tests else get_changed_test_patterns(options.base)
    ctest = ["ctest", "--test-dir", options.build_directory]
    listing = "".join(read_output_lines(*ctest, "--show-only=json-v1"))
    tests = json.loads(listing[listing.index("{"):])["tests"]
    tests = [test for test in tests if any(re.search(pattern, test["name"]) for pattern in patterns)]
    tests = [test for test in tests if test["name"] != "Bugs.Install"]
    if not tests:
        parser.error(f"no test matches {patterns}")
    read_output_lines(*ctest, "--tests-regex", r"^Bugs\.Install$")

    with contextlib.ExitStack() as stack:
        for _ in range(core_count):
            stack.callback(subprocess.Popen(["sh", "-c", "while :; do :; done"]).kill)
        runs = tests * options.count
        outcomes = stack.enter_context(ThreadPoolExecutor(options.jobs)).map(run_test, runs)
        counts = collections.Counter(zip((test["name"] for test in runs), outcomes))
    for (name, outcome), count in sorted(counts.items()):
        print(f"{name}: {count} of {options.count} {outcome}")
    return 1 if any(outcome == "failed" for _, outcome in counts) else 0


if __name__ == "__main__":
    sys.exit(main())
