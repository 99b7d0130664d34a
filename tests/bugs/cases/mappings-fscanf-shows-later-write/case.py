"""Bug: A task that calls `fscanf` on a C stream of `main` reads later writes, with status 0 and no restart.

Trigger: `main` opens the file once, and overwrites it before each launch. `getline`, `fgetc`, `fgetws`, the `_unlocked`
functions, `fseek` to the end and a child that inherits the descriptor lack the check too.

Control: `fgets`, which makes launches synchronous.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 3", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
