"""Bug: A recovery returns a column-major NumPy array of the loop state in row-major order.

Trigger: an array in Fortran order is loop state, and a program is killed after a checkpoint. The control's array is
in C order.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command, scenario.create_directory("reference"))
    directory = scenario.create_directory("work")
    process = scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 0 --standby off", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(40)
    if actual.status is None:
        raise ScenarioError(actual.describe_result())
    return actual.status == 0 and actual.output == expected.output, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
