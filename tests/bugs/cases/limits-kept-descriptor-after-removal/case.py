"""Bug: A descriptor that tasks keep open shows an outdated version of a removed file. The status is 0.

Trigger: A task opens table.txt. `main` appends a row and removes the file, and a second task reads the descriptor.

Control: `main` does not remove the file.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_descriptor(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = run_reference_program(scenario, command, "--sequential")
    return compare_results(expected, run_program(scenario, command, "--nodes 2"))


run_scenario(check_descriptor)
