"""Bug: A Python loop that grows a registered array with ndarray.resize ends with a ValueError. It works in 0.7.0.

Promises: L1, K17.
Trigger: the array is a variable of `register_loop_state`. No fault is needed.
Cause: InitialObjects.objects (_loop_arrays.py) keeps a reference to each array of the first iteration, and NumPy
refuses to resize an array that has another reference.

Control: the program registers no loop state.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_run(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    run = scenario.complete_run("--nodes 2", command, scenario.create_directory("work"), 60)
    expected = 0, "10 samples, sum 55.0\n"
    return run.result == expected, expected, run.describe_result()


run_scenario(check_run)
