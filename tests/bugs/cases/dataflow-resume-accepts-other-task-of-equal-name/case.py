"""Bug: `--resume` accepts a command that launches another task before the checkpoint, and mixes the two runs.

Promises: P2, P1; R12 for nodes that choose differently.
Trigger: an argument chooses between two C++ tasks whose derived names are equal: lambdas with one signature, or
functions of one name in the unnamed namespaces of two source files. The status is 0.
Cause: the digest identifies a task by the hash of its name alone (get_task_name in detail/signature.hpp).

Control: the tasks are functions with different names, and the resume is refused.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("scheme_model.cpp"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential([*program, "doubling", 8]).output
    directory = scenario.create_directory("work")
    first = scenario.complete_run("--nodes 2", [*program, "additive", 4], directory)
    require(first.status == 0, first.describe_result())
    resumed = scenario.complete_run("--nodes 2 --resume", [*program, "doubling", 8], directory)
    is_refused = resumed.status == 1 and "cannot resume" in resumed.error
    return is_refused or resumed.result == (0, expected), f"a refusal or {expected!r}", resumed.describe_result()


run_scenario(check_resume)
