"""Bug: A task's `chmod` creates `.reprise-modes/NAME/` in the task's own directories, so its output differs (status 0).

Trigger: a task copies a file with its mode into a temporary directory beside its staging path, and archives that
directory as its output. Control: it copies the file without its mode.
"""

import tarfile

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("parallel")
    run = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    with tarfile.open(directory / "out/bundle.tar") as archive:
        member_names = archive.getnames()
    expected_names = ["bundle", "bundle/model.py"]
    return member_names == expected_names, str(expected_names), str(member_names)


run_scenario(check_archive)
