#!/usr/bin/env python3
"""Prints what has failed in the stages with the given logs: the failed or skipped tests, or else the end of the log."""

import argparse
import re
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

# The lines that GoogleTest, check.py and make print after every failure.
BOILERPLATE = re.compile(r"\[[-= A-Z]+\]|\d+ FAILED TEST|\d+ of \d+ cases have|make(\[\d+\])?: ")


class Failure(NamedTuple):
    title: str
    output: str


def read_failures(log_path: Path) -> list[Failure]:
    log = log_path.read_text(errors="replace")
    failures = []
    if match := re.search(r"^Test project (.*)$", log, re.MULTILINE):
        try:
            tests = list(ElementTree.parse(Path(match[1], "results.xml")).iter("testcase"))
        except (OSError, ElementTree.ParseError):
            tests = []
        for test in tests:
            if test.get("status") in ("fail", "notrun"):
                result = "failed" if test.get("status") == "fail" else "skipped"
                title = f"{log_path.stem}: {test.get('name')} {result} after {float(test.get('time', 0)):.0f} s"
                failures.append(Failure(title, test.findtext("system-out", "")))
    return failures or [Failure(f"{log_path.stem} failed", log)]


def shorten_output(output: str, size: int) -> str:
    """Returns at most `size` characters: from the first failed assertion of GoogleTest, or else from the end."""
    lines = (" ".join(line.split())[:300] for line in output.encode("ascii", "replace").decode().splitlines())
    text = "".join(f"  {line}\n" for line in lines if line and not BOILERPLATE.match(line))
    if match := re.search(r"[^/\s]+:\d+: (Failure|Skipped)$", text, re.MULTILINE):
        return text[match.start():][:size]
    return text[max(len(text) - size, 0):]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path, metavar="LOG")
    parser.add_argument("--size", type=int, default=2000, help="the most bytes to print")
    options = parser.parse_args()
    failures = [failure for path in options.logs for failure in read_failures(path)]
    output_size = max((options.size - sum(len(failure.title) + 5 for failure in failures)) // len(failures), 0)
    lines = [(failure.title, f"  {shorten_output(failure.output, output_size).strip()}") for failure in failures]
    print("\n".join(line for pair in lines for line in pair if line.strip())[:options.size])


if __name__ == "__main__":
    main()
