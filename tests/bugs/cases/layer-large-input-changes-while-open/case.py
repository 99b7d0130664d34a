"""A task reads a large file of `main` in place, and must not see what `main` writes while the task has it open.

Trigger: `main` overwrites the file or appends to it. The task reads it, or passes its descriptor to a child.

Control: `main` waits for each launch.
"""

from harness.later_change import check_changing_input
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_kinds(scenario: Scenario) -> Verdict:
    kinds = ("overwrite", "append", "append-child")
    verdicts = [check_changing_input(scenario, kind, scenario.is_control) for kind in kinds]
    return min(verdicts, key=lambda verdict: verdict[0] is True)


run_scenario(check_kinds)
