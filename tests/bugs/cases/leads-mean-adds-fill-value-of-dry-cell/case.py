"""Bug: A mean adds the `_FillValue` as data. A cell with the value 1 that is dry (-9999) in one of ten steps gets the
unmasked mean -999, with status 0 and no message.

Promise: H4. docs/history-and-forcing.md advises NaN for such a cell, but nothing enforces it.
Trigger: A model with wetting and drying marks dry cells by a number. The control uses NaN.
Cause: add_weighted_values (src/runtime/time_means.cpp:28) has no mask, and convert_elements
(src/runtime/append_fields.cpp:111) restores only a quotient that is near the fill value.
"""

import numpy as np
import zarr
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_mean(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    fill_value = "nan" if scenario.is_control else "-9999"
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("model.py"), fill_value])
    expected = "a missing value or 1 for the cell that was dry once, or a refusal"
    if status != 0:
        is_refused = status == 1 and not scenario.is_control and "fill" in run.launcher.error.lower()
        return is_refused, expected, format_outcome(run, status, "")
    array = zarr.open_consolidated(str(run.working_directory / "history.zarr"), mode="r")["height"]
    values = np.where(array[0] == array.fill_value, np.nan, array[0])
    return (np.isnan(values[0]) or values[0] == 1) and np.isnan(values[1]) and values[2] == 1, expected, values


run_scenario(check_mean)
