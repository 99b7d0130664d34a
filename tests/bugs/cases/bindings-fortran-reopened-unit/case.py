"""Bug: A task's line for a reopened unit 6 goes to standard output instead of the unit's file.

Trigger: `open (6, file=...)`, and a task that prints while the program is in a `print`. The control has no overlap.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_log(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.f90", "-g"), *(["separate"] if scenario.is_control else [])]
    directory = scenario.create_directory("work")
    os.environ["REPRISE_DIRECT_PATHS"] = str(directory / "model.log")
    result = scenario.complete_run("--nodes 1 --workers 2", command, directory)
    lines = sorted(read_text(directory / "model.log").splitlines())
    expected = ["budget 7", "warning: thin layer"]
    return result.status == 0 and lines == expected, expected, f"{lines} and {result.describe_result()}"


run_scenario(check_log)
