"""Bug: Named checkpoints count against `--keep-checkpoints`, so the unnamed ones are deleted early (P6).

Trigger: `--keep-checkpoints 3`, three unnamed checkpoints and then three named ones. running.md keeps the newest N
"besides the named and the final ones". The control has no named checkpoint.
Cause: Retention::add_retained_checkpoints() increments its count for named entries too.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_retention(scenario: Scenario) -> Verdict:
    case = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("monthly_model.py"), 0 if scenario.is_control else 3]
    run = scenario.complete_run("--nodes 2 --workers 1 --keep-checkpoints 3 --checkpoint-interval 0", command, case)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    names = [entry["name"] for entry in scenario.list_checkpoints(case / "run")]
    expected_names = ["task-6", "task-4", "task-2"]
    return set(expected_names) <= set(names), expected_names, names


run_scenario(check_retention)
