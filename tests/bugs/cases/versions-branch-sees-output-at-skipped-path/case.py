"""Bug: A branch finds another branch's output at the path of a launch that was skipped before their checkpoint.

Trigger: A launch with a false predicate declares alarm.txt before the named checkpoint. The first branch then writes
that file, and the second looks for it. There is no fault. The control omits the skipped launch.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTCOME = "status 0, ['[] False']"


def check_branch(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    variant = "control" if scenario.is_control else "trigger"
    run = LocalRun(scenario)
    require(run.run_to_end([], [*command, "write", variant]) == 0, "the first branch failed")
    status = run.run_to_end(["--resume-from", "base"], [*command, "look_up", variant])
    actual = format_outcome(run, status, run.read_lines())
    return actual == EXPECTED_OUTCOME, EXPECTED_OUTCOME, actual


run_scenario(check_branch)
