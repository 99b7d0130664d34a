"""Bug: `mean[:] = 0` keeps the duration and the missing samples of a spin-up, so the next mean is too small.

Trigger: the program discards its first samples in that way. Zeros in only a part of the mean keep the duration.
Control: it has no spin-up.
"""

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mean(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    command = [PYTHON, scenario.copy_source("model.py"), 0 if scenario.is_control else 3]
    run = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    store = zarr.open_group(str(directory / "history.zarr"), mode="r")
    expected = [[[0, 5, 5, 5]] * 2, [[30, 50]]]
    actual = [store["mean"][0].tolist(), store["time_bounds"][:].tolist()]
    return actual == expected, expected, actual


run_scenario(check_mean)
