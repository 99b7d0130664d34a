"""Bug: The run stops when a script writes to a FIFO whose reader is outside the run.

Trigger: The FIFO exists before the run. In the control, it is a regular file.
"""

import os

from exact_script import check_script
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_rows(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    if scenario.is_control:
        return check_script(scenario, "echo row >rows", lambda: read_text(directory / "rows"), "row\n", directory)
    os.mkfifo(directory / "rows")
    descriptor = os.open(directory / "rows", os.O_RDONLY | os.O_NONBLOCK)
    return check_script(scenario, "echo row >rows", lambda: os.read(descriptor, 100), b"row\n", directory)


run_scenario(check_rows)
