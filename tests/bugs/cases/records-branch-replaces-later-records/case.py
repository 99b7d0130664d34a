"""Bug: `--resume-from` replaces the later records of a finished run's history, without a stop or a copy. The status is
0.

Promise: H5.
Trigger: The named checkpoint is the run's newest one. Here the first run has `--checkpoint-interval 0`, so it saves no
final checkpoint. The control has the default interval.
Cause: `is_new_branch_` of `HistoryPublisher` needs `selected_index != 0`, so the branch counts as a plain `--resume`.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    command = [PYTHON, scenario.copy_source("model.py")]
    options = ["--nodes", 2, *([] if scenario.is_control else ["--checkpoint-interval", 0])]
    status = run.run_to_end(options, [*command, 1])
    require(status == 0, f"the first run gave {format_outcome(run, status, '')}")
    expected_files = run.read_files()
    status = run.run_to_end([*options, "--resume-from", "spin-up"], [*command, 10])
    files = run.read_files()
    actual = f"status {status} and {describe_difference(expected_files, files)}"
    return status == 1 and files == expected_files, "status 1 and an unchanged history", actual


run_scenario(check_branch)
