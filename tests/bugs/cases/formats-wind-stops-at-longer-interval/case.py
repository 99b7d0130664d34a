"""Bug: `coastal --wind-field` stops when a forecast changes from hourly to 3-hourly records, and no option continues
it.

Promises: C9, H9 (the error advises a `max_interval`, which `coastal` cannot pass).
Trigger: the times of GFS, which are hourly up to 120 h and 3-hourly up to 384 h. The run has `--maximum-forcing-gap`.
In the control, all records are hourly.
Cause: WindField (examples/coastal/io/wind_field.cpp:144) leaves max_interval at 1.5 median intervals.
"""

from pathlib import Path

import basin
import numpy as np
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict

OPTIONS = ["--start-date", "2024-03-05 22:00", "--maximum-forcing-gap", "10800"]


def write_inputs(directory: Path, is_trigger: bool) -> None:
    hours = np.concatenate([np.arange(120), np.arange(120, 385, 3 if is_trigger else 1)])
    basin.write_mesh(directory, 3)
    basin.write_wind(directory / "wind.nc", hours, [50, 55], [0, 5], lambda hour, latitude, longitude: hour / 12)


def check_elevation(scenario: Scenario) -> Verdict:
    reference, work = scenario.create_directory("reference"), scenario.create_directory("work")
    write_inputs(reference, is_trigger=False)
    write_inputs(work, is_trigger=not scenario.is_control)
    expected = basin.compute_reference(scenario, reference, *OPTIONS)
    result = basin.run_coastal(scenario, work, *OPTIONS)
    expectation = "the elevation of the reference"
    if result.status != 0:
        return Outcome.STOPS, expectation, result.describe_result()
    error = basin.compute_relative_error(work, expected)
    return error < 1e-3, expectation, f"a relative error of {error:.3g}"


run_scenario(check_elevation)
