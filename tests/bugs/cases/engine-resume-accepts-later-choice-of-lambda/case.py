"""Bug: `--resume` accepts a command that later chooses differently between two lambdas, and mixes the two runs.

Promises: P2, P1.
Trigger: the lambdas have one signature, and their first launches are equal in both commands. The status is 0.
Cause: only the first launch of each task was compared, and the digest has only the name.

Control: the tasks are functions with different names, and the resume is refused.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("split_model.cpp"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential([*program, "growth-first", 8]).output
    directory = scenario.create_directory("work")
    first = scenario.complete_run("--nodes 2", [*program, "source-first", 4], directory)
    require(first.status == 0, first.describe_result())
    resumed = scenario.complete_run("--nodes 2 --resume", [*program, "growth-first", 8], directory)
    is_refused = resumed.status == 1 and "cannot resume" in resumed.error
    return is_refused or resumed.result == (0, expected), f"a refusal or {expected!r}", resumed.describe_result()


run_scenario(check_resume)
