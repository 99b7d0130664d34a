"""Bug: after `--resume`, `coastal` reads new wind files with the grid and the units of the files that were removed.

Promises: H11 (later files may be added and earlier ones removed), C9.
Trigger: the first file is replaced by a later one that covers a larger area. In the control, it covers the same area.
Cause: the result of describe_forcing (examples/coastal/io/wind_field.cpp:146) comes from the wait log, and nothing
compares it with the files of the resume: check_forcing_record (src/runtime/load_forcing.cpp:75) skips the shape if
there are `indices`. A file in knots is read as m/s in the same way.
"""

from pathlib import Path

import basin
import numpy as np
from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def write_wind(path: Path, hours: range, margin_degrees: int) -> None:
    latitudes = np.arange(60 + margin_degrees, 49.9 - margin_degrees, -0.5)
    longitudes = np.arange(-margin_degrees, 10.1 + margin_degrees, 0.5)
    basin.write_wind(
        path, hours, latitudes, longitudes, lambda hour, latitude, longitude: 3 * (latitude - 55) + longitude
    )


def run_and_extend(scenario: Scenario, directory: Path, later_margin_degrees: int) -> Process:
    command = [scenario.prefix / "bin/coastal", "--mesh", "fort.14", "--coordinates", "geographic"]
    command += ["--tide-amplitude", 0, "--wind-field", "wind*.nc", "--save-state", "state.zarr", "--steps"]
    basin.write_mesh(directory, 3)
    write_wind(directory / "wind-1.nc", range(4), 0)
    first = scenario.complete_run("--nodes 2 --workers 1", [*command, 30], directory)
    require(first.status == 0, first.describe_result())
    (directory / "wind-1.nc").unlink()
    write_wind(directory / "wind-2.nc", range(2, 25), later_margin_degrees)
    return scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 60], directory)


def check_extension(scenario: Scenario) -> Verdict:
    reference, work = scenario.create_directory("reference"), scenario.create_directory("work")
    result = run_and_extend(scenario, reference, 0)
    require(result.status == 0, result.describe_result())
    result = run_and_extend(scenario, work, 0 if scenario.is_control else 5)
    expectation = "the elevation of the reference, or a refusal that names the wind"
    if result.status != 0:
        return not scenario.is_control and "wind" in result.error, expectation, result.describe_result()
    error = basin.compute_relative_error(work, basin.read_elevation(reference))
    return error < 1e-3, expectation, f"status 0 and a relative error of {error:.3g}"


run_scenario(check_extension)
