"""Bug: A resume accepts a changed number in a keyword-only default that is a named tuple, and mixes both values.

Trigger: The default is a `NamedTuple` of numbers.

Control: It is a plain tuple.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    first_run = scenario.complete_run("--nodes 2 --workers 1", [*command, 1, 40], directory)
    require(first_run.status == 0, f"the first run failed: {first_run.describe_result()}")
    resumed_run = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 2, 60], directory)
    expected = scenario.run_sequential([*command, 2, 60]).output
    is_refused = resumed_run.status == 1 and "--accept-changed-program" in resumed_run.error
    is_exact = resumed_run.result == (0, expected)
    return is_refused or is_exact, f"a refusal, or {expected!r}", resumed_run.describe_result()


run_scenario(check_resume)
