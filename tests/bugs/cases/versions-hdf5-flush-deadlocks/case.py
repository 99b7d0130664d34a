"""Bug: The flush of an unclosed output waits for the lock of HDF5, which the program holds while it waits for the task.

Trigger: The program waits for tasks in a callback of `visititems`. Each does not use HDF5, and leaks the
unbuffered descriptor of its output. In the control, it closes that descriptor.
"""

import h5py
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTCOME = "status 0, ['level 1.0']"


def check_callback(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    with h5py.File(directory / "input.h5", "w") as file:
        file["level"] = [1.0]
    result = scenario.complete_run("--nodes 1 --workers 2", command, directory, 100)
    actual = f"status {result.status}, {result.output.splitlines()}"
    return actual == EXPECTED_OUTCOME, EXPECTED_OUTCOME, actual


run_scenario(check_callback)
