"""Bug: The directory of a job that resumes a run lacks the outputs of the stopped job.

Trigger: the script names its directory after a variable, which differs between the jobs. A third job resumes the
finished run, and must leave those results alone. Control: the first two jobs have the same name.
"""

import os
import signal
from pathlib import Path

from harness.comparison import run_program, run_reference_program
from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --checkpoint-interval 0.2"


def check_results(scenario: Scenario) -> Verdict:
    command = ["bash", "-ec", f"mkdir $JOB; cd $JOB; echo $JOB >name; {PYTHON} {scenario.copy_source('snapshots.py')}"]

    def stop_run(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory, 40)
        launcher.send_signal(signal.SIGTERM)

    def read_results(directory: Path) -> dict[str, bytes]:
        return read_tree((directory / "second").resolve(), True)

    os.environ["JOB"] = "second"
    expected = read_results(run_reference_program(scenario, command).directory)
    os.environ["JOB"] = "second" if scenario.is_control else "first"
    result = run_program(scenario, command, OPTIONS, None, stop_run, 60)
    require(result.status == 143, f"the stopped run ended with status {result.status}")
    for name in "second", "second", "third":
        os.environ["JOB"] = name
        result = run_program(scenario, command, f"{OPTIONS} --resume", timeout_seconds=60, previous=result)
        actual = read_results(result.directory)
        if (result.status, actual) != (0, expected):
            break
    description = f"status {result.status} and {describe_difference(expected, actual)} {result.error[-300:]}"
    return (result.status, actual) == (0, expected), "status 0 and equal files", description


run_scenario(check_results)
