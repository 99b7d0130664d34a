"""Bug: reports-task-read-refused.

Trigger: in each step, `main` reopens a file of 160 KB with `r+b`, updates one record and launches tasks that read
it. The control's file has 16 KB.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py")]
    command.append("control" if scenario.is_control else "trigger")
    expected = run_reference_program(scenario, command, options="--sequential")
    return compare_results(expected, run_program(scenario, command, "--nodes 3"))


run_scenario(check_scenario)
