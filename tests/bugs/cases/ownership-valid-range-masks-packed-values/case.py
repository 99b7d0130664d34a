"""Bug: `load_forcing` gives NaN for every valid value of a packed pressure, with status 0 and no message.

Promise: H10 and I16 (exact or refused, and never a guess). Reprise 0.7.0, netCDF4 and xarray all read the values.
Trigger: The `valid_range` of a packed variable is in stored numbers, as CF requires, but has a floating-point type,
which is what MATLAB's `ncwriteatt` and a Python list of floats give. The control has the same limits as int16.
Cause: parse_valid_range (src/encoding/cf_conventions.cpp) infers from the type alone that the limits are unpacked
values, here -32767 to 32767 Pa. That range excludes every number that the variable can store.
"""

import json

import netCDF4
import numpy as np
from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

PRESSURES = [101000, 101100, 101200, 101300]


def check_forcing(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    with netCDF4.Dataset(run.working_directory / "pressure.nc", "w") as dataset:
        dataset.createDimension("time", 2)
        dataset.createDimension("x", 4)
        dataset.createVariable("time", "f8", ("time",)).units = "hours since 2024-03-01"
        dataset["time"][:] = [0, 1]
        variable = dataset.createVariable("u10", "i2", ("time", "x"))  # The name is that of forcing_model.py.
        valid_range = np.array([-32767, 32767], "i2" if scenario.is_control else "f8")
        variable.setncatts({"scale_factor": 0.5, "add_offset": 1e5, "valid_range": valid_range})
        variable[:] = [PRESSURES, PRESSURES]
        require(variable[0].tolist() == PRESSURES, "netCDF4 does not read the values")
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("forcing_model.py"), "pressure.nc", 0.5])
    values = json.loads(run.read_lines()[0]) if status == 0 else []
    return values == PRESSURES, str(PRESSURES), f"status {status}, {values}"


run_scenario(check_forcing)
