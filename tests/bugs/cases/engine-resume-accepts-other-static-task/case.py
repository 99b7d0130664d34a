"""Bug: `--resume` accepts a command that launches another static function of the same name, and mixes the two runs.

Promises: P2, P1.
Trigger: two source files each have a `static` task `advance_tracer`, and an argument chooses one. The status is 0.
Cause: find_code_offset (resumer.cpp) compares the code only if the name contains "lambda" or "anonymous".

Control: the functions have different names, and the resume is refused.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    definition = "-DTASK_NAME=" + ("double_tracer" if scenario.is_control else "advance_tracer")
    program = [scenario.build_program("scheme_model.cpp", scenario.find_source("doubling_scheme.cpp"), definition)]
    expected = scenario.run_sequential([*program, "doubling", 8]).output
    directory = scenario.create_directory("work")
    first = scenario.complete_run("--nodes 2", [*program, "additive", 4], directory)
    require(first.status == 0, first.describe_result())
    resumed = scenario.complete_run("--nodes 2 --resume", [*program, "doubling", 8], directory)
    is_refused = resumed.status == 1 and "cannot resume" in resumed.error
    return is_refused or resumed.result == (0, expected), f"a refusal or {expected!r}", resumed.describe_result()


run_scenario(check_resume)
