"""Bug: A program that begins each month's history with the initial state stops in its second month.

Promise: H4 (a mean of no duration is NaN). Reprise 0.7.0 writes both months.
Trigger: The first record of the next history directly follows the last one of the previous history, and has a mean.
The control writes no initial records.
Cause: check_mean_history (src/runtime/time_means.cpp) takes every empty mean at another path for one that two
concurrent histories share, although the earlier history gets no further record.
"""

import zarr

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_means(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py"), int(not scenario.is_control)]
    status = scenario.complete_run("--nodes 2 --workers 1", command, directory).status
    means = [zarr.open(str(path), mode="r")["mean"][-1, 0] for path in sorted(directory.glob("month-*.zarr"))]
    return select_outcome(status == 0 and means == [2, 5], status == 1), "status 0, [2, 5]", f"status {status}, {means}"


run_scenario(check_means)
