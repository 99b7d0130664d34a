"""Bug: Without a fault, the tasks of two nodes overwrite each other's files in their directories of `mktemp -d`.

Trigger: Each node has one worker and a scratch directory of its own, in which node 0 also writes an output. All nodes
restart in the directory of rank 0. The run prints a wrong result, and ends with status 0.

It must stop. Control: One node.
"""

from harness.comparison import run_program
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "[ 0.  0. 10. 10.]\n"


def check_result(scenario: Scenario) -> Verdict:
    command = ["bash", "-c", f"cd $(mktemp -d job-XXXXXX) && {PYTHON} {scenario.copy_source('model.py')}"]
    result = run_program(scenario, command, f"--nodes {1 if scenario.is_control else 2}")
    if not scenario.is_control:
        return check_directory_refusal(result)
    return (
        (result.status, result.output) == (0, EXPECTED_OUTPUT),
        f"status 0 and {EXPECTED_OUTPUT}",
        f"status {result.status} and {result.output}",
    )


run_scenario(check_result)
