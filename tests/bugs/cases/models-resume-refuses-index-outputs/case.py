"""Bug: After --resume, reading an intact output of an index launch stops the run, as "another version".

Trigger: an index launch writes one file for each tile, the run is stopped and resumed, and the script joins the files
at its end. The check compares the position of the launch with that of the point's task, so only point 0 matches.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --checkpoint-interval 0.5"


def check_joined_file(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", f"{PYTHON} {scenario.copy_source('snapshots.py')} && cat out/* > joined.txt"]

    def stop_run(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory, 40)
        launcher.send_signal(signal.SIGTERM)

    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, OPTIONS, None, None if scenario.is_control else stop_run, 60)
    if not scenario.is_control:
        require(actual.status == 143, f"the stopped run ended with status {actual.status}")
        actual = run_program(scenario, command, f"{OPTIONS} --resume", timeout_seconds=60, previous=actual)
    return compare_results(expected, actual)


run_scenario(check_joined_file)
