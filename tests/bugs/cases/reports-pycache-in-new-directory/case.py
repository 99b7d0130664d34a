"""Bug: reports-pycache-in-new-directory.

Trigger: the program generates a module in a new directory and compiles it with `py_compile`. The control writes the
bytecode beside the source instead of in `__pycache__`.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py"), "control" if scenario.is_control else "trigger"]
    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, "--nodes 3")
    if actual.status == 0:
        actual = run_program(scenario, command, "--nodes 3 --resume", previous=actual)
    return compare_results(expected, actual)


run_scenario(check_scenario)
