"""Bug: On tmpfs, a descriptor that tasks keep misses the stores of `main` to a temporary mapping, with status 0.

Trigger: `main` maps the file, increments a byte, unmaps it, and waits for the launch. tmpfs does not update the change
time for a page that was first read, and is_snapshot_valid() tests only that time. 0.4.0 is right.

Control: the file system of the case's directory.
"""

from harness.processes import run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    directory = scenario.create_directory("work")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", directory)
    expected = scenario.run_sequential(command, scenario.create_directory(directory / "sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 3", command, scenario.create_directory(directory / "parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
