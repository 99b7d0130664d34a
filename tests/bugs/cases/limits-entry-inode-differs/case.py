"""Bug: Python's DirEntry.inode() differs from st_ino. The status is 0.

Trigger: `main` compares the two for a file that it has created.

Control: It takes the number from DirEntry.stat().
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_inode(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    return compare_results(run_reference_program(scenario, command), run_program(scenario, command, "--nodes 2"))


run_scenario(check_inode)
