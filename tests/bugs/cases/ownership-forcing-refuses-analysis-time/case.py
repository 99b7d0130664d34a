"""Bug: `load_forcing` refuses a reanalysis whose forecast period is the scalar 0, which Reprise 0.7.0 reads exactly.

Promise: H8.
Trigger: The file has cfgrib's coordinates `time` (forecast_reference_time) and `step` (forecast_period, 0), and the
user has dropped the redundant `valid_time`. The control keeps it.
Cause: find_time_coordinate (src/forcing/source_file.cpp) refuses any forecast_period without reading its value.
"""

import json

import netCDF4
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

TIME_UNITS = "hours since 2024-03-01"


def check_forcing(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    with netCDF4.Dataset(run.working_directory / "wind.nc", "w") as dataset:
        dataset.createDimension("time", 2)
        dataset.createDimension("x", 4)
        standard_names = {"time": "forecast_reference_time", **({"valid_time": "time"} if scenario.is_control else {})}
        for name, standard_name in standard_names.items():
            dataset.createVariable(name, "f8", ("time",))[:] = [0, 1]
            dataset[name].setncatts({"units": TIME_UNITS, "standard_name": standard_name})
        dataset.createVariable("step", "f8", ()).assignValue(0)
        dataset["step"].setncatts({"units": "hours", "standard_name": "forecast_period"})
        dataset.createVariable("u10", "f4", ("time", "x"))[:] = [[3] * 4, [5] * 4]
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("forcing_model.py"), "wind.nc", 0.5])
    values = json.loads(run.read_lines()[0]) if status == 0 else []
    return select_outcome(values == [4] * 4, status == 1), "status 0, [4, 4, 4, 4]", f"status {status}, {values}"


run_scenario(check_forcing)
