"""Bug: After a jump, variables of Python loop state no longer share a list, or the memory of an array.

Trigger: the loop state has an array and a slice of it, and a list that is also in a dict. The control separates them.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_aliases(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("model.py")]
    mode = "separate" if scenario.is_control else "shared"
    expected = scenario.run_sequential([*program, 20, mode]).output.splitlines()[-1]
    directory = scenario.create_directory("work")
    first = scenario.complete_run("--nodes 2 --workers 1", [*program, 10, mode], directory)
    require(first.status == 0, first.describe_result())
    result = scenario.complete_run("--nodes 2 --workers 1 --resume", [*program, 20, mode], directory)
    return result.status == 0 and result.output.splitlines()[-1:] == [expected], expected, result.describe_result()


run_scenario(check_aliases)
