"""Bug: `load_forcing` stops at the time of the first record: "time 0 (2024-03-01T00:10:00) is outside the records",
which begin at "time 1.19e-07 (2024-03-01T00:10:00)".

Promises: H8, H9.
Trigger: records every 10 minutes, in days since 2000-01-01 and double precision, begin at 00:10, as the model does.
cftime decodes that time exactly. One in nine such times is rounded up, and as many down, which affects a last record.
In the control, the file counts seconds.
Cause: TimeUnits::convert_time (src/encoding/cf_time.cpp:124) keeps the rounding error of the file's number, and
ForcingSeries::find_record (src/forcing/forcing_series.cpp:167) compares without a tolerance.
"""

import datetime

import netCDF4
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

DATES = [datetime.datetime(2024, 3, 1, 0, minute) for minute in (10, 20, 30)]
EXPECTED_OUTPUT = "[5.0, 5.0]\n"


def check_first_record(scenario: Scenario) -> Verdict:
    work = scenario.create_directory("work")
    units = f"{'seconds' if scenario.is_control else 'days'} since 2000-01-01"
    with netCDF4.Dataset(work / "levels.nc", "w") as dataset:
        dataset.createDimension("time", len(DATES))
        dataset.createDimension("x", 2)
        dataset.createVariable("time", "f8", ("time",)).units = units
        dataset["time"][:] = netCDF4.date2num(DATES, units)
        dataset.createVariable("level", "f8", ("time", "x"))[:] = [[5, 5], [6, 6], [7, 7]]
        require(netCDF4.num2date(dataset["time"][0], units) == DATES[0], "cftime decodes another time")
    result = scenario.complete_run("--nodes 2 --workers 1", [PYTHON, scenario.copy_source("model.py")], work)
    errors = [line for line in result.error.splitlines() if "Error" in line]
    outcome = select_outcome(result.result == (0, EXPECTED_OUTPUT), result.status == 1)
    return outcome, EXPECTED_OUTPUT, result.output or errors[-1:]


run_scenario(check_first_record)
