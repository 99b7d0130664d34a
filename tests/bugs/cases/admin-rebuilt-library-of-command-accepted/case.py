"""Bug: `--resume` accepts a rebuilt library of a command of the script, and the results mix both versions (P2, F2;
K19).

Trigger: no fault. The script writes a table with a preprocessor, and the model's tasks add its value in each step.
Between the stop and the resume, the preprocessor's shared library is rebuilt. The control keeps it.
A second command ends through `_exit`, without its destructors.
Cause: of a child process, only the executable is an input. The fast-forward regenerates the table with other content.
"""

import os
import signal

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def describe_failure(scenario: Scenario, ending: str) -> str:
    def build_library(rate: int) -> str:
        options = ["-shared", "-fPIC", f"-DRATE={rate}"]
        return scenario.build_program("rate.c", *options, output="librate.so", is_linked_with_reprise=False)

    tool = scenario.build_program("print_rate.c", build_library(1), is_linked_with_reprise=False)
    command = ["bash", "-c", f"{tool} {ending} > rate.txt; {PYTHON} {scenario.copy_source('model.py')}"]
    directory = scenario.create_directory(f"case-{ending}")
    launcher = scenario.start_run("--nodes 2 --workers 1", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit().status == 143, f"the stop failed: {launcher.describe_result()}")
    if not scenario.is_control:
        os.remove(scenario.directory / "librate.so")
        build_library(2)
    resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", command, directory, 60)
    is_refused = not scenario.is_control and resumed.status == 1
    return "" if is_refused or resumed.result == (0, "total 1000.0\n") else f"{ending}: {resumed.describe_result()}"


def check_resumes(scenario: Scenario) -> Verdict:
    failures = [describe_failure(scenario, ending) for ending in ("exit", "_exit")]
    return not any(failures), "total 1000.0, or a refusal", failures


run_scenario(check_resumes)
