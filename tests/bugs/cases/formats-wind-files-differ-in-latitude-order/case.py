"""Bug: `coastal --wind-field` applies the coordinates of the first file to all files, and mirrors the wind of the
others.

Promises: C9, H8.
Trigger: the latitudes of the first file fall, as ERA5's do, and those of the second rise, as after `cdo invertlat` or
xarray's `sortby`. Both describe the same wind. In the control, they fall in both.
Cause: ForcingSeries::add_file (src/forcing/forcing_series.cpp:102) compares the shape, the dimension names and the
units of the files, but not their coordinates.
"""

import basin
import numpy as np
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

LATITUDES = np.arange(60, 49.9, -0.5)
LONGITUDES = np.arange(0, 10.1, 0.5)


def compute_wind(hours, latitude, longitude):
    return 3 * (latitude - 55)


def check_elevation(scenario: Scenario) -> Verdict:
    reference, work = scenario.create_directory("reference"), scenario.create_directory("work")
    for directory in (reference, work):
        later_latitudes = LATITUDES[::-1] if directory == work and not scenario.is_control else LATITUDES
        basin.write_mesh(directory, 3)
        basin.write_wind(directory / "wind-1.nc", [0, 1], LATITUDES, LONGITUDES, compute_wind)
        basin.write_wind(directory / "wind-2.nc", np.arange(2, 25), later_latitudes, LONGITUDES, compute_wind)
    expected = basin.compute_reference(scenario, reference)
    result = basin.run_coastal(scenario, work)
    expectation = "the elevation of the reference, or a refusal that names wind-2.nc"
    if result.status != 0:
        return not scenario.is_control and "wind-2.nc" in result.error, expectation, result.describe_result()
    error = basin.compute_relative_error(work, expected)
    return error < 1e-3, expectation, f"status 0 and a relative error of {error:.3g}"


run_scenario(check_elevation)
