"""Bug: `coastal --wind-field` refuses a region across the prime meridian that was cut from a grid of 0 to 360 degrees.

Promise: C9.
Trigger: the longitudes are 355 to 359.5 and then 0 to 10, as `ncks -d longitude,355.,10.` writes them. In the control,
they are -5 to 10.
Cause: sort_coordinates (examples/coastal/io/wind_field.cpp:127) requires monotonic longitudes before it applies the
period.
"""

from pathlib import Path

import basin
import numpy as np
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict

OPTIONS: list[str] = []


def compute_wind(hours, latitude, longitude):
    return 10 * np.cos(np.radians(20 * longitude))


def write_inputs(directory: Path, is_trigger: bool) -> None:
    longitudes = np.arange(-5, 10.1, 0.5)
    basin.write_mesh(directory, -0.21)
    basin.write_wind(
        directory / "wind.nc", [0, 24], [50, 55], longitudes % 360 if is_trigger else longitudes, compute_wind
    )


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
