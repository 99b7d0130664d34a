"""Bug: The flush of an unclosed output waits for the lock of HDF5, which the program holds while it waits for the task.

Trigger: The program waits for tasks in a callback of `visititems`. Each does not use HDF5, and leaks the
unbuffered descriptor of its output, which must stop the run. In the control, it closes that descriptor.
"""

import h5py
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_callback(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    directory = scenario.create_directory("work")
    with h5py.File(directory / "input.h5", "w") as file:
        file["level"] = [1.0]
    result = scenario.complete_run("--nodes 1 --workers 2", command, directory, 100)
    if scenario.is_control:
        return (result.status, result.output) == (0, "level 1.0\n"), "status 0 and one line", result.describe_result()
    is_refused = result.status == 1 and "it has not closed its output file 'level_" in result.error
    return is_refused and not any(directory.glob("level_*")), "a stop and no output", result.describe_result()


run_scenario(check_callback)
