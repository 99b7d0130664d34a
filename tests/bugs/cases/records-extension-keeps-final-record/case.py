"""Bug: After an extension, a history has the shorter run's final record, which an uninterrupted run lacks. The status
is 0.

Promises: H1, P1, P3.
Trigger: `coastal --history` runs for fewer steps than one snapshot interval, so its only record is that of its last
step. `--resume` with more steps continues from the checkpoint before that record. The control's first run has an
earlier record.
Cause: The checkpoint has no record of the history, so `previous_time` is `no_time`. `append_records` then puts the
first record after all stored ones of an earlier time, although `protected_time` says that they are the run's own.
"""

import json

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def format_command(step_count: int) -> list[object]:
    return ["coastal", "--tiles", 4, "--steps", step_count, "--snapshot-interval", 40, "--history", "history.zarr"]


def count_records(files: dict[str, bytes]) -> int:
    return int(json.loads(files["history.zarr/time/.zarray"])["shape"][0])


def check_extension(scenario: Scenario) -> Verdict:
    _, expected_files = scenario.run_reference(format_command(80), is_sequential=True)
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", 2], format_command(50 if scenario.is_control else 30))
    require(status == 0, f"the first run gave {format_outcome(run, status, '')}")
    status = run.run_to_end(["--nodes", 2, "--resume"], format_command(80))
    files = run.read_files()
    actual = format_outcome(
        run, status, f"{count_records(files)} records, {describe_difference(expected_files, files)}"
    )
    return status == 0 and files == expected_files, f"status 0, {count_records(expected_files)} records", actual


run_scenario(check_extension)
