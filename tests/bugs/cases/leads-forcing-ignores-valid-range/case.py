"""Bug: `load_forcing` ignores `valid_range`, `valid_min` and `valid_max`. A value of -999, which the CF conventions
declare missing and netCDF4 masks, is interpolated to -498, with status 0.

Promise: H10, whose list omits these attributes; the files are otherwise read by the CF conventions.
Trigger: A NetCDF variable marks its missing values only by a valid range. The control has `missing_value`.
Cause: parse_encoding (src/encoding/cf_conventions.cpp:116) neither applies nor refuses the three attributes.
"""

import json
import math

import netCDF4
import numpy as np
from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

CASES = [("valid_range", [-100, 100], -999), ("valid_min", -100, -999), ("valid_max", 100, 999)]


def check_forcing(scenario: Scenario) -> Verdict:
    failures = []
    for attribute, limit, marker in CASES:
        run = LocalRun(scenario)
        with netCDF4.Dataset(run.working_directory / "wind.nc", "w") as dataset:
            dataset.createDimension("time", 2)
            dataset.createDimension("x", 4)
            dataset.createVariable("time", "f8", ("time",)).units = "hours since 2024-03-01"
            dataset["time"][:] = [0, 1]
            variable = dataset.createVariable("u10", "f4", ("time", "x"))
            variable[:] = [[3, 3, 3, 3], [marker, 5, 5, 5]]
            variable.setncattr(
                *(("missing_value", np.float32(marker)) if scenario.is_control else (attribute, np.float32(limit)))
            )
            require(variable[:].mask[1, 0], "netCDF4 does not mask the value")
        status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("forcing_model.py"), "wind.nc", 0.5])
        values = json.loads(run.read_lines()[0]) if status == 0 else []
        is_refused = status == 1 and not scenario.is_control and attribute in run.launcher.error
        if not is_refused and not (values[1:] == [4, 4, 4] and math.isnan(values[0])):
            failures.append(f"{attribute}: status {status}, {values}")
    return not failures, "NaN in the first cell, or a refusal", failures


run_scenario(check_forcing)
