"""Bug: The forecasts of a file in cfgrib's layout are applied at their reference time, 6 hours early, with status 0.

Promise: H8, C9.
Trigger: the file has the 6-hour forecasts of successive cycles. Its dimension `time` has the standard name
`forecast_reference_time`, and the auxiliary coordinate `valid_time` has the standard name `time`, as CF defines them.
Cause: ForcingSeries::add_file (src/forcing/forcing_series.cpp) takes the leading dimension's coordinate for the time of
the values, whatever its `standard_name`.
Control: the file has analyses, whose two times are equal.
"""

import numpy as np
import xarray
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

TIME_UNITS = "hours since 2024-03-01"


def check_wind(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    lead_hours = 0.0 if scenario.is_control else 6.0
    reference_hours = np.arange(0.0, 24, 6)
    valid_hours = reference_hours + lead_hours
    coordinates = {
        "time": ("time", reference_hours, {"standard_name": "forecast_reference_time", "units": TIME_UNITS}),
        "step": ((), lead_hours, {"standard_name": "forecast_period", "units": "hours"}),
        "valid_time": ("time", valid_hours, {"standard_name": "time", "units": TIME_UNITS}),
    }
    speeds = np.outer(valid_hours, np.ones(4))  # The speed equals the hour at which it blows.
    xarray.Dataset({"u10": (("time", "x"), speeds)}, coordinates).to_netcdf(directory / "wind.nc")
    run = scenario.complete_run("--nodes 2 --workers 1", [PYTHON, scenario.copy_source("model.py")], directory)
    is_refused = run.status == 1 and "forecast_reference_time" in run.error and not scenario.is_control
    return is_refused or run.result == (0, "9.0\n"), "the wind 9.0 or a refusal", run.describe_result()


run_scenario(check_wind)
