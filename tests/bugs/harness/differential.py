"""Runs a case.toml. Its program must equal the reference run, or stop with a named error. README.md lists the keys.

Usage: python3 -m harness.differential CASE_FILE PREFIX [--control]
"""

import dataclasses
import functools
import os
import shlex
import shutil
import signal
import stat
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

from .comparison import Result, compare_results, run_program, run_reference_program
from .processes import Process, get_arguments, list_process_tree, require, send_signal, wait_until
from .scenario import PYTHON, Scenario, run_scenario
from .trees import read_text
from .verdict import Verdict

STOPPED_STATUS = 143


@dataclasses.dataclass(frozen=True)
class Fault:
    """Once all given conditions hold, signals rank 0's program, its descendants named `process`, or the launcher."""

    position: int = 0  # Of an acknowledged checkpoint.
    checkpoint: str = ""
    line: str = ""  # In standard output.
    path: str = ""
    nonempty_path: str = ""
    process: str = ""
    signal_name: str = "SIGKILL"
    is_stop: bool = False  # The launcher gets SIGTERM, and the run is resumed.

    def inject(self, scenario: Scenario, launcher: Process, run_directory: str) -> None:
        directory = Path(run_directory.removesuffix(".run").removesuffix("/run"))
        if self.position:
            scenario.wait_for_checkpoint(run_directory, self.position)
        if self.checkpoint:
            scenario.wait_for_named_checkpoint(run_directory, self.checkpoint)
        wait_until(lambda: self.line in launcher.output, f"the line {self.line!r}")
        wait_until((directory / self.path).exists, f"the path {self.path}")
        if self.nonempty_path:
            wait_until(lambda: read_text(directory / self.nonempty_path), f"the content of {self.nonempty_path}")
        if self.is_stop:
            launcher.send_signal(signal.SIGTERM)
            return
        pids = [scenario.find_program(run_directory, 0)]
        if self.process:
            names = {pid: [Path(word).name for word in get_arguments(pid)[:1]] for pid in list_process_tree(pids[0])}
            pids = [pid for pid, name in names.items() if name == [self.process]]
            require(pids, f"rank 0 has no process {self.process}")
        send_signal(pids, signal.Signals[self.signal_name])


@dataclasses.dataclass(frozen=True)
class Case:
    command: str
    sources: list[str] = dataclasses.field(default_factory=list)
    setup: str = ""
    options: str = "--nodes 2"
    has_launcher: bool = True
    has_inner_run_directory: bool = False
    reference_options: str | None = None
    environment: dict[str, str] = dataclasses.field(default_factory=dict)
    earlier_runs: list[dict[str, str]] = dataclasses.field(default_factory=list)
    fault: Fault | None = None
    probe: str = ""
    stop: str = ""
    postcondition: str = ""
    timeout_seconds: float = 30


def read_case(path: Path, is_control: bool) -> Case:
    values: dict[str, Any] = tomllib.loads(path.read_text())
    control_values = values.pop("control", {})
    if is_control:
        values = {key: value for key, value in values.items() if key not in ("fault", "stop", "postcondition")}
        values |= control_values
    if "fault" in values:
        values["fault"] = Fault(**values["fault"])
    return Case(**values)


def expand_variables(text: str) -> str:
    for name in ("CASE", "MODE", "IS_CONTROL", "PYTHON"):
        text = text.replace(f"${name}", os.environ[name])
    return text


def split_command(command: str) -> list[str]:
    """A command of several lines is a script."""
    return ["bash", "-c", command] if "\n" in command else shlex.split(expand_variables(command))


def prepare_sources(scenario: Scenario, case: Case) -> None:
    for source in case.sources:
        name, *options = shlex.split(source)
        if Path(name).suffix in (".py", ".sh"):
            shutil.copy(scenario.find_source(name), scenario.directory)
        else:
            output = options.pop(0).removeprefix("as=") if options and options[0].startswith("as=") else None
            scenario.build_program(name, *options, output=output)


def run_shell(script: str, directory: Path) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["bash", "-ec", script], cwd=directory, capture_output=True, text=True)


def run_setup(script: str, directory: Path) -> None:
    result = run_shell(script, directory)
    require(result.returncode == 0, f"the set-up has failed: {result.stderr}")


def add_observations(case: Case, result: Result) -> Result:
    """Adds the mode of each file, and the output of the probe, to the compared files."""
    files = {name: b"%o %b" % (stat.S_IMODE((result.directory / name).lstat().st_mode), content)
             for name, content in result.files.items()}
    files["<probe>"] = run_shell(case.probe, result.directory).stdout.encode()
    return dataclasses.replace(result, files=files)


def run_with_launcher(scenario: Scenario, case: Case) -> Result:
    os.environ.update({name: expand_variables(value) for name, value in case.environment.items()})
    previous = None

    def run_command(command: str, options: str, fault: Fault | None = None) -> Result:
        return run_program(
            scenario,
            split_command(command),
            options if case.has_launcher else None,
            None if previous else lambda directory: run_setup(case.setup, directory),
            functools.partial(fault.inject, scenario) if fault else None,
            case.timeout_seconds,
            previous,
            case.has_inner_run_directory,
        )

    for run in case.earlier_runs:
        previous = run_command(run["command"], run["options"])
        require(previous.status == 0, f"an earlier run has ended with status {previous.status}: {previous.error}")
    result = run_command(case.command, case.options, case.fault)
    if not case.fault or not case.fault.is_stop:
        return result
    require(result.status == STOPPED_STATUS, f"the stopped run has ended with status {result.status}: {result.error}")
    previous = result
    resumed = run_command(case.command, f"{case.options} --resume")
    return dataclasses.replace(resumed, output=result.output + resumed.output)


def check_case(scenario: Scenario) -> Verdict:
    case = read_case(Path(sys.argv[0]), scenario.is_control)
    mode = "control" if scenario.is_control else "trigger"
    os.environ.update(CASE=str(scenario.directory), MODE=mode, IS_CONTROL=str(int(scenario.is_control)), PYTHON=PYTHON)
    prepare_sources(scenario, case)
    if case.stop:
        actual = run_with_launcher(scenario, case)
        is_stopped = actual.status == 1 and case.stop in actual.error
        verdict: Verdict = is_stopped, f"status 1 and {case.stop!r}", f"status {actual.status}, {actual.error[-300:]}"
    else:
        command = split_command(case.command)
        expected = run_reference_program(
            scenario, command, case.reference_options, lambda directory: run_setup(case.setup, directory)
        )
        expected = add_observations(case, expected)
        actual = run_with_launcher(scenario, case)
        verdict = compare_results(expected, add_observations(case, actual))
    if verdict[0] and run_shell(case.postcondition, actual.directory).returncode != 0:
        return False, case.postcondition, f"the files {actual.files}"
    return verdict


if __name__ == "__main__":
    del sys.argv[0]  # A Scenario finds the sources beside the first argument.
    run_scenario(check_case)
