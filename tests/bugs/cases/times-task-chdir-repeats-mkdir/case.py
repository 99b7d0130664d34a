"""Bug: A run without a fault ends with status 1, because the restart for a task's `chdir` repeats that task's `mkdir`.

Trigger: a task creates a scratch directory, enters it to call a legacy solver, returns and removes it. `main` waits
meanwhile, and the node has two workers. The first `chdir` kills the task, whose directory stays. Control: one worker.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_members(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("legacy_members.py")]
    expected = scenario.run_sequential(command)
    options = f"--nodes 2 --workers {1 if scenario.is_control else 2}"
    actual = scenario.complete_run(options, command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_members)
