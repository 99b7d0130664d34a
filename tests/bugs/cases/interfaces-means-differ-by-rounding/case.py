"""Bug: Two means of one interval end the run if their durations differ by a rounding error.

Promise: H4 (a mean is weighted by duration; the means of a record cover the same duration).
Trigger: a split-explicit model adds its level in each of 30 substeps of 100 / 30 s, and its tracer once in 100 s. The
first record fails: "must cover the same duration, but have 99.99999999999997 and 100".
Cause: read_common_duration (src/runtime/append_fields.cpp) compares the floating-point sums with `!=`.
Control: 32 substeps, whose sum is exact.
"""

import numpy as np
import zarr
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_means(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    command = [PYTHON, scenario.copy_source("model.py"), 32 if scenario.is_control else 30]
    run = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    if run.status != 0:
        return Outcome.STOPS, "status 0", run.describe_result()
    store = zarr.open_consolidated(str(directory / "history.zarr"), mode="r")
    actual = [store["level"][0, 0], store["salinity"][0, 0], *store["time_bounds"][0]]
    return bool(np.allclose(actual, [2, 35, 0, 100], rtol=0, atol=1e-9)), [2, 35, 0, 100], actual


run_scenario(check_means)
