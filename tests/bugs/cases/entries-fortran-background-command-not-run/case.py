"""Bug: A Fortran task's background command is not run if it ends with a here-document or a null character (status 0).

The command is wrapped in parentheses with its trailing blanks, so the shell does not find the delimiter.

Trigger: the command is in a blank-padded variable, with `wait=.false.`. Control: the task passes `trim(command)`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def compare_results(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.f90"), "control" if scenario.is_control else "trigger"]
    expected = "input.txt has the size 8\n"
    actual = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("parallel"))
    return (actual.status, actual.output) == (0, expected), expected, actual.describe_result()


run_scenario(compare_results)
