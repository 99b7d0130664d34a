"""Bug: With loop state, a resume accepts a changed keyword-only default, and mixes the results of both values.

Trigger: The task is launched in every 20th step, so the jump skips all its launches before the checkpoint.

Control: The program registers no loop state.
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
