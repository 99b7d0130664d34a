"""Bug: A task that extends its kept mapping of a growing file with `mremap` gets SIGBUS, and the run stops.

Trigger: `main` appends a page in each step and waits for the task. `fstat` shows the new size,
but the mapping stays on the first snapshot, and `mremap` is not interposed. 0.4.0 is right.

Control: the task calls `mmap` again.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 3", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
