"""Bug: The directory of a job that resumes a run lacks the outputs of the stopped job.

Trigger: the script names its directory after a variable, which differs between the jobs. Such a job must stop and
leave the files alone, also after the run has finished. Control: no job has another name before that.
"""

import os
import signal
from pathlib import Path

from harness.comparison import Result, run_program, run_reference_program
from harness.processes import Process, require
from harness.refusals import check_directory_refusal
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
    result = run_program(scenario, command, OPTIONS, None, stop_run, 60)
    require(result.status == 143, f"the stopped run ended with status {result.status}")

    def resume_run(name: str, previous: Result) -> Result:
        os.environ["JOB"] = name
        return run_program(scenario, command, f"{OPTIONS} --resume", timeout_seconds=60, previous=previous)

    if not scenario.is_control and not (verdict := check_directory_refusal(resume_run("other", result), result))[0]:
        return verdict
    for _ in range(2):
        result = resume_run("second", result)
        actual = read_results(result.directory)
        if (result.status, actual) != (0, expected):
            description = f"status {result.status} and {describe_difference(expected, actual)} {result.error[-300:]}"
            return False, "status 0 and equal files", description
    return check_directory_refusal(resume_run("third", result), result)


run_scenario(check_results)
