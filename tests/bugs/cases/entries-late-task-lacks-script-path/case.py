"""Bug: A Python task that runs after the end of the script fails with a NameError for `__file__`.

The interpreter deletes `__main__.__file__` before the exit handler waits for the tasks. `--sequential` succeeds.

Trigger: the script does not wait for its last launch, whose task locates a file beside the script. Control: it waits.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def compare_results(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(compare_results)
