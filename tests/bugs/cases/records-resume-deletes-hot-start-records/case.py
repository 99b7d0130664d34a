"""Bug: `--resume` of a finished run deletes the records that a later hot start has appended to its history. The status
is 0.

Promises: H3, H6. No copy remains, and the second run's checkpoints then lack their last record.
Trigger: Two jobs of `coastal` write one history, the second as a hot start. The first job's command is repeated with
`--resume`, unchanged, as a restarted pipeline does. The control repeats the second job's.
Cause: The store does not tell which run has written a record. `truncate_store` takes every record after the run's last
one for that of a failed epoch.
"""

import json

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

MODEL = ["coastal", "--tiles", 4, "--steps", 40, "--snapshot-interval", 20, "--history", "history.zarr"]
JOB_ARGUMENTS = {"job-1": ["--save-state", "state.zarr"], "job-2": ["--initial-state", "state.zarr"]}


def count_records(files: dict[str, bytes]) -> int:
    return int(json.loads(files["time/.zarray"])["shape"][0])


def check_resume(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")

    def run_job(name: str, *options: str) -> int | None:
        launcher = ["run", "--quiet", "--nodes", 2, "--workers", 1, "--run-directory", scenario.directory / name]
        return scenario.run_reprise(*launcher, *options, "--", *MODEL, *JOB_ARGUMENTS[name], cwd=directory).status

    for name in JOB_ARGUMENTS:
        require(run_job(name) == 0, f"{name} has failed")
    expected_files = read_tree(directory / "history.zarr")
    status = run_job("job-2" if scenario.is_control else "job-1", "--resume")
    files = read_tree(directory / "history.zarr")
    actual = f"status {status}, {count_records(files)} records, {describe_difference(expected_files, files)}"
    return status in (0, 1) and files == expected_files, f"{count_records(expected_files)} unchanged records", actual


run_scenario(check_resume)
