"""Bug: Nodes merge their directories of `mktemp -d`, and their tasks then overwrite each other's scratch files.

Trigger: Node 1 writes an output. The tasks of both nodes then pass their tiles through a file with one name.

The run must stop. Control: The directory has a fixed name, and each task has its own file name.
"""

import os

from harness.comparison import run_program
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "[0. 0. 1. 1.]\n"


def check_result(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.create_directory("markers"))
    name = "solver-{}.in" if scenario.is_control else "solver.in"
    entry = "mkdir job && cd job" if scenario.is_control else "cd $(mktemp -d job-XXXXXX)"
    command = ["bash", "-c", f"{entry} && {PYTHON} {scenario.copy_source('model.py')} {name}"]
    result = run_program(scenario, command, "--nodes 2 --placement static", timeout_seconds=90)
    if not scenario.is_control:
        return check_directory_refusal(result)
    actual = f"status {result.status} and {result.output} {result.error[-260:]}"
    return (result.status, result.output) == (0, EXPECTED_OUTPUT), f"status 0 and {EXPECTED_OUTPUT}", actual


run_scenario(check_result)
