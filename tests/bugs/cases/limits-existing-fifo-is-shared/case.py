"""Bug: All nodes write to a FIFO that existed before the run, so its reader gets a row twice. The status is 0.

Trigger: A script on two nodes writes one row to a FIFO whose reader is outside the run. The run must stop first.

Control: The run has one node, and REPRISE_DIRECT_PATHS names the FIFO.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_fifo(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    os.mkfifo(directory / "rows")
    descriptor = os.open(directory / "rows", os.O_RDONLY | os.O_NONBLOCK)
    os.environ["REPRISE_DIRECT_PATHS"] = str(directory / "rows") if scenario.is_control else ""
    model = [scenario.build_program("file_operations.cpp"), 0, "out a"]
    options = f"--nodes {1 if scenario.is_control else 2} --workers 1"
    process = scenario.complete_run(options, ["bash", "-c", 'echo row >rows && "$@"', "bash", *model], directory)
    expected = (0, False, b"row\n") if scenario.is_control else (1, True, b"")
    actual = (process.status, "the FIFO rows, which existed before the run" in process.error, os.read(descriptor, 100))
    return actual == expected, expected, actual


run_scenario(check_fifo)
