"""Bug: `--resume` refuses to replace the run's own later records as those of "another run or branch", and ends with
status 1.

Promises: H1, P1; the row "Its own records after the checkpoint" of docs/history-and-forcing.md.
Trigger: The last checkpoint precedes the history's first record, as with one history for each month. The run is
interrupted, and resumed with a parameter that changes only later steps, as corrected forcing does. The control's
checkpoint follows a record.
Cause: The catalog has no entry for the history, so `accept_record` protects every record that the store has.
"""

from harness.processes import kill_all, wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_resume(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("model.py"), 6 if scenario.is_control else 2]
    _, expected_files = scenario.run_reference([*model, 10, 0])
    run = LocalRun(scenario)
    options = ["--nodes", 2, "--checkpoint-interval", 60]
    run.start_launcher(options, [*model, 1, 600])
    scenario.wait_for_named_checkpoint(run.run_directory, "start")
    wait_until((run.working_directory / "history.zarr/level/3.0").exists, "the fourth record")
    kill_all([run.launcher])
    status = run.run_to_end([*options, "--resume"], [*model, 10, 0])
    files = run.read_files()
    outcome = select_outcome(status == 0 and files == expected_files, status == 1)
    return outcome, "status 0, equal files", format_outcome(run, status, describe_difference(expected_files, files))


run_scenario(check_resume)
