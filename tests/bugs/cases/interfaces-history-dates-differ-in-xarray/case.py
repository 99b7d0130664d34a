"""Bug: xarray shows a history's records 6 hours before the dates that Reprise gives them in `load_forcing`.

Promise: H2 and O12 (xarray opens the store).
Trigger: the calendar is noleap, and the time units have an hour without minutes, or a zone with a one-digit hour.
cftime ignores both. With "Hours Since", xarray decodes no date at all.
Cause: format_record_metadata (src/runtime/append_fields.cpp) accepts the spellings of cf::TimeUnits, and stores them
unchanged.
Control: the same date is spelled in full.
"""

import xarray
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_DATE = "2024-03-01 07:00:00"
TRIGGER_UNITS = ["hours since 2024-03-01 06", "hours since 2024-03-01 00:00:00 -6:00", "Hours Since 2024-03-01 06:00"]


def check_dates(scenario: Scenario) -> Verdict:
    wrong_dates = {}
    for index, units in enumerate(["hours since 2024-03-01 06:00:00"] if scenario.is_control else TRIGGER_UNITS):
        directory = scenario.create_directory(f"work-{index}")
        run = scenario.complete_run("--nodes 2", [PYTHON, scenario.copy_source("model.py"), units], directory)
        if run.status == 1 and "time units" in run.error and not scenario.is_control:
            continue
        date = str(xarray.open_zarr(directory / "history.zarr", chunks=None).time.values[0])
        if date != EXPECTED_DATE:
            wrong_dates[units] = date
    return not wrong_dates, f"{EXPECTED_DATE} or a refusal", wrong_dates or "that"


run_scenario(check_dates)
