"""Bug: a series is refused if its files give their time dimension different names, although their records are alike.

Promises: H8, H11 (later files may be added).
Trigger: the earlier file has `time`, as ERA5 from the old CDS, and the later one `valid_time`, as from the new CDS. In
the control, both have `time`.
Cause: describe_records (src/forcing/forcing_series.cpp:104) leaves the leading dimension out of the shape, but not out
of the names.
"""

from pathlib import Path

import basin
import numpy as np
import xarray
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict

OPTIONS: list[str] = []


def write_inputs(directory: Path, is_trigger: bool) -> None:
    basin.write_mesh(directory, 3)
    for name, hours in {"wind-1.nc": np.arange(2), "wind-2.nc": np.arange(2, 25)}.items():
        basin.write_wind(directory / name, hours, [50, 55], [0, 5], lambda hour, latitude, longitude: 5 + hour)
    if is_trigger:
        dataset = xarray.load_dataset(directory / "wind-2.nc", decode_times=False)
        dataset.rename(time="valid_time").to_netcdf(directory / "wind-2.nc")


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
