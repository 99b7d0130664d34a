"""Bug: The modification times of outputs are not in program order, so a program takes an older restart file as newest.

Trigger: the program launches a task with an output, writes another file itself, and then keeps the file with the
latest time. There is no fault. Each output has the time at which its task wrote it.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_newest_file(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("restarts.py"), "name" if scenario.is_control else "time"]
    expected = run_reference_program(scenario, command, "--sequential")
    return compare_results(expected, run_program(scenario, command, "--nodes 2"))


run_scenario(check_newest_file)
