"""Bug: forcing with `calendar = "JULIAN"` is applied 13 days after the dates that xarray and ncdump show, without a
message.

Promises: H10 (a calendar with other days is refused), C9.
Trigger: the time axis has that calendar, as the NetCDF output of GFS, FV3 and MOM6 has for ordinary dates, and the
model has a Gregorian one, as `coastal` always has. In the control, the file says "gregorian".
Cause: have_same_days (src/encoding/cf_time.cpp:91) accepts the pair, and convert_time then maps the file's 2024-03-01
to the model's 2024-03-14.
"""

import basin
import numpy as np
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--start-date", "2024-03-15"]


def compute_wind(hours, latitude, longitude):
    return hours / 24


def check_elevation(scenario: Scenario) -> Verdict:
    reference, work = scenario.create_directory("reference"), scenario.create_directory("work")
    for directory in (reference, work):
        calendar = "JULIAN" if directory == work and not scenario.is_control else "gregorian"
        basin.write_mesh(directory, 3)
        basin.write_wind(directory / "wind.nc", np.arange(0, 744, 6), [50, 55], [0, 5], compute_wind, calendar)
    expected = basin.compute_reference(scenario, reference, *OPTIONS)
    result = basin.run_coastal(scenario, work, *OPTIONS)
    expectation = "the wind of the records dated 2024-03-15, or a message that names the calendar"
    if "julian" in result.error.lower() or result.status != 0:
        return "julian" in result.error.lower(), expectation, result.describe_result()
    error = basin.compute_relative_error(work, expected)
    return error < 1e-3, expectation, f"no message, and a relative error of {error:.3g} in the elevation"


run_scenario(check_elevation)
