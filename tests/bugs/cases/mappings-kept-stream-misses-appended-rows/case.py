"""Bug: Tasks that read the next row of a kept C stream with `fscanf` miss the appended rows, with status 0.

Trigger: one node. `main` appends a row in each step and waits for a task, which reads it. Neither `fscanf`, `fgetc` nor
`getline` renews the snapshot of the first launch. 0.4.0 is right.

Control: `fgets`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
