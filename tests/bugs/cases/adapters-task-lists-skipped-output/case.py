"""Bug: a task's directory listing has the output of a skipped launch, which never exists.

Trigger: the predicate of a launch with an output is false. In the control it is true.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_listing(scenario: Scenario) -> Verdict:
    expected = "1" if scenario.is_control else "0"
    command = [PYTHON, scenario.copy_source("count_dumps.py"), expected]
    result = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("work"), 100)
    require(result.status == 0, result.describe_result())
    return result.output.strip() == expected, f"{expected} dumps", f"{result.output.strip()} dumps"


run_scenario(check_listing)
