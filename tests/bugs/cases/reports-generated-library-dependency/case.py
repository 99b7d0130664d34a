"""Bug: reports-generated-library-dependency.

Trigger: the program compiles two libraries at its start and loads the second, which finds the first through the run
path `$ORIGIN`. The control links both sources into one library.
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
