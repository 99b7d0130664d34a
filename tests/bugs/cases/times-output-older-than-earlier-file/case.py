"""Bug: An output is older than a file that `main` has written before its launch, so `find -newer` omits it.

Trigger: node 1 writes the output before rank 0 has reached the launch, since rank 0 is still busy with a task of its
own. There is no fault. `set_launch_time` only moves a time backwards.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_time_order(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("restarts.py"), "0" if scenario.is_control else "1"]
    expected = run_reference_program(scenario, command, "--sequential")
    return compare_results(expected, run_program(scenario, command, "--nodes 2"))


run_scenario(check_time_order)
