"""Bug: reports-system-without-preload.

Trigger: the program removes `LD_PRELOAD` from its own environment, as programs with a preloaded allocator do, and
appends to a log with `os.system`. The control keeps the variable.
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
