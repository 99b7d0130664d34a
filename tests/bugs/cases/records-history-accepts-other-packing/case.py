"""Bug: A history takes records with another `scale_factor` and drops that attribute, so readers decode wrong values.

Promise: H6, which continues only a history "with the same arrays".
Trigger: A hot start packs an array with a `scale_factor` of 0.1 instead of 0.01. The status is 0, and 5 m read as 0.5
m. `add_offset` and `missing_value` are dropped too, also within one run. The control has one factor.
Cause: `check_record_arrays` compares only the attributes `_ARRAY_DIMENSIONS`, `units`, `calendar` and `cell_methods`.
"""

import zarr
from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_hot_start(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    model = [PYTHON, scenario.copy_source("model.py")]
    status = run.run_to_end(["--nodes", 2], [*model, 1, 0.01])
    require(status == 0, f"the first run gave {format_outcome(run, status, '')}")
    status = run.run_to_end(["--nodes", 2, "--overwrite"], [*model, 2, 0.01 if scenario.is_control else 0.1])
    array = zarr.open_consolidated(str(run.working_directory / "history.zarr"), mode="r")["level"]
    levels = [round(float(value * array.attrs["scale_factor"]), 6) for value in array[:, 0]]
    is_right = (status, levels) in [(0, [5, 5]), (1, [5])]
    return is_right, "the levels [5, 5], or a stop with [5]", f"status {status} and the levels {levels}"


run_scenario(check_hot_start)
