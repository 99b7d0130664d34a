"""Bug: A resume or recovery ends with status 1 if the files of a finished history have been moved away and its
directories remain.

Promises: K2, P1, H7; "May I move finished files away during the run? Yes" in docs/output-files.md.
Trigger: The first month's files are archived as `rsync --remove-source-files` or a scratch purge does. The program
never uses that history again. After an earlier restart, the same error ends the run at its last step. The control also
removes the directories.
Cause: `verify_stores` and the final `truncate_store` open every history that the run has ever written, and
`read_metadata` refuses a directory without `.zmetadata`.
"""

import shutil

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_resume(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("model.py")]
    _, all_files = scenario.run_reference([*model, 12])
    expected_files = {name: content for name, content in all_files.items() if not name.startswith("month-0.zarr")}
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", 2], [*model, 6])
    require(status == 0, f"the first invocation gave {format_outcome(run, status, '')}")
    for name in run.read_files():
        if name.startswith("month-0.zarr"):
            (run.working_directory / name).unlink()
    if scenario.is_control:
        shutil.rmtree(run.working_directory / "month-0.zarr")
    status = run.run_to_end(["--nodes", 2, "--resume"], [*model, 12])
    files = run.read_files()
    outcome = select_outcome(status == 0 and files == expected_files, status == 1)
    return outcome, "status 0, equal files", format_outcome(run, status, describe_difference(expected_files, files))


run_scenario(check_resume)
