"""Bug: `--resume` of a finished job stops with "another run's records", although it has nothing left to do.

Trigger: The job ends by renaming its history, and a later job has begun another at that path. In the control, the later
job appends to its history.
"""

import os

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_resume(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("periodic_history_model.cpp")
    features = "-" if scenario.is_control else "r"
    run = LocalRun(scenario)

    def run_job(first_step: int, last_step: int, *options: str) -> int | None:
        run.run_directory = run.directory / f"run-{first_step}"
        return run.run_to_end(["--nodes", 2, "--checkpoint-interval", 1000, *options],
                              [model, first_step, last_step, 1, features, faults])

    require(run_job(1, 9) == 0 and run_job(10, 16) == 0, run.read_error())
    expected_files = run.read_files()
    status = run_job(1, 9, "--resume")
    is_unchanged = run.read_files() == expected_files
    return (
        select_outcome(status == 0 and is_unchanged, status == 1 and is_unchanged),
        "status 0 and unchanged files",
        format_outcome(run, status, describe_difference(expected_files, run.read_files())),
    )


run_scenario(check_resume)
