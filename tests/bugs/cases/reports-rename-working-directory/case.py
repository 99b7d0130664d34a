"""Bug: reports-rename-working-directory.

Trigger: the program changes into a directory, renames that directory, and writes a file by a relative path. The
control changes into the new name first.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py")]
    command.append("control" if scenario.is_control else "trigger")
    expected = run_reference_program(scenario, command)
    return compare_results(expected, run_program(scenario, command, "--nodes 3"))


run_scenario(check_scenario)
