"""Bug: Forcing with "days since 0000-01-01" and no calendar counts from a Julian year 0, with status 0.

MATLAB writes such times in the proleptic Gregorian calendar, so the records are two days early. xarray refuses them.
Control: the file names that calendar.
"""

import netCDF4

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL_DAY = 739311  # 2024-03-01


def check_forcing(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    with netCDF4.Dataset(directory / "wind.nc", "w") as dataset:
        dataset.createDimension("time", 9)
        dataset.createDimension("x", 4)
        dataset.createVariable("time", "f8", ("time",)).units = "days since 0000-01-01"
        if scenario.is_control:
            dataset["time"].calendar = "proleptic_gregorian"
        dataset["time"][:] = range(MODEL_DAY - 4, MODEL_DAY + 5)
        dataset.createVariable("u10", "f4", ("time", "x"))[:] = [[day] * 4 for day in range(-4, 5)]
    command = [PYTHON, scenario.copy_source("forcing_model.py"), "wind.nc", 0]
    run = scenario.complete_run("--nodes 1", command, directory)
    is_refused = not scenario.is_control and run.status == 1 and "year 0" in run.error
    return is_refused or run.result == (0, "[0.0, 0.0, 0.0, 0.0]\n"), "the day 0, or a refusal", run.describe_result()


run_scenario(check_forcing)
