"""Runs one program in two ways, and compares the status, the standard output and the files."""

import dataclasses
from collections.abc import Callable, Sequence
from pathlib import Path

from .processes import Process, require
from .scenario import Scenario
from .trees import describe_difference, read_tree
from .verdict import Verdict

REFERENCE_TIMEOUT_SECONDS = 40


@dataclasses.dataclass
class Result:
    status: int | None
    output: str
    error: str
    files: dict[str, bytes]
    directory: Path


def run_program(
    scenario: Scenario,
    command: Sequence[object],
    options: str | None = None,
    prepare: Callable[[Path], None] | None = None,
    during: Callable[[Process, str], None] | None = None,
    timeout_seconds: float = 30,
    previous: Result | None = None,
    has_inner_run_directory: bool = False,
) -> Result:
    """Runs `command` in a new directory, or in that of `previous`. Without `options`, it has no launcher.

    `prepare` gets the working directory, and `during` the process and its run directory.
    """
    directory = previous.directory if previous else scenario.create_directory(scenario.create_unique_path("case"))
    run_directory = f"{directory}/run" if has_inner_run_directory else f"{directory}.run"
    if prepare:
        prepare(directory)
    if options is not None:
        launcher = [scenario.reprise, "run", "--quiet", "--run-directory", run_directory]
        launcher += [] if "--workers" in options else ["--workers", "1"]
        command = [*launcher, *options.split(), "--", *command]
    process = scenario.start_process(command, directory)
    if during:
        during(process, run_directory)
    process.wait_for_exit(timeout_seconds)
    files = {name: content for name, content in read_tree(directory, True).items()
             if not (directory / name).is_relative_to(run_directory)}
    return Result(process.status, process.output, process.error, files, directory)


def run_reference_program(
    scenario: Scenario,
    command: Sequence[object],
    options: str | None = None,
    prepare: Callable[[Path], None] | None = None,
) -> Result:
    result = run_program(scenario, command, options, prepare, timeout_seconds=REFERENCE_TIMEOUT_SECONDS)
    require(result.status == 0, f"the reference run ended with status {result.status}: {result.error[-300:]}")
    return result


def compare_results(expected: Result, actual: Result) -> Verdict:
    difference = describe_difference(expected.files, actual.files)
    return (
        (actual.status, actual.output, actual.files) == (expected.status, expected.output, expected.files),
        f"status {expected.status}, the output {expected.output[-120:]!r} and equal files",
        f"status {actual.status}, the output {actual.output[-120:]!r} and {difference} {actual.error[-260:]}",
    )
