"""Bug: With `coordinator`, a task's staging path has another file name, so archives get another content or format.

Trigger: a task calls `DataFrame.to_csv(path)` for the outputs `levels.csv.zip` and `levels.csv.tar.gz`. The control
uses `--output-location shared`.
"""

import tarfile
import zipfile
from pathlib import Path

from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def describe_archives(directory: Path) -> str:
    member_names = zipfile.ZipFile(directory / "levels.csv.zip").namelist()
    is_tar = tarfile.is_tarfile(directory / "levels.csv.tar.gz")
    return f"the ZIP members {member_names}, and a .tar.gz that is {'a' if is_tar else 'no'} TAR archive"


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("table.py")]
    reference_directory, directory = scenario.create_directory("reference"), scenario.create_directory("work")
    scenario.run_sequential(command, reference_directory)
    location = "shared" if scenario.is_control else "coordinator"
    result = scenario.complete_run(f"--nodes 2 --workers 1 --output-location {location}", command, directory)
    if result.status != 0:
        raise ScenarioError(result.describe_result())
    expected, actual = describe_archives(reference_directory), describe_archives(directory)
    return expected == actual, expected, actual


run_scenario(check_scenario)
