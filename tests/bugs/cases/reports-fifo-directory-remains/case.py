"""Bug: reports-fifo-directory-remains.

Trigger: the program feeds `gzip` through a FIFO in a `TemporaryDirectory` below the working directory. The control
uses a regular file there.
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
