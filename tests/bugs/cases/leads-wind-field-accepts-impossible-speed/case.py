"""Bug: `coastal --wind-field` applies a wind of -999 m/s, and ends with status 0 and elevations of metres. A table of
`--forcing` is refused beyond 95 m/s.

Promises: C7, C9.
Trigger: One grid point of the wind file has the undeclared marker -999. In the control, it has 10 m/s like the others.
Cause: WindField::load_wind (examples/coastal/io/wind_field.cpp:185) and its users check no range.
"""

import basin
import numpy as np
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_refusal(scenario: Scenario) -> Verdict:
    def compute_wind(hours, latitude, longitude):
        return np.where((latitude == 53) & (longitude == 3) & (not scenario.is_control), -999, 10)

    work = scenario.create_directory("work")
    basin.write_mesh(work, 4)
    basin.write_wind(work / "wind.nc", np.arange(25), [51, 52, 53], [2, 3, 5], compute_wind)
    result = basin.run_coastal(scenario, work)
    max_elevation = np.abs(basin.read_elevation(work)).max() if result.status == 0 else np.nan
    is_right = max_elevation < 0.2 or (result.status == 1 and not scenario.is_control and "wind" in result.error)
    return (
        is_right,
        "a refusal of the wind, or elevations below 0.2 m",
        f"{max_elevation:.2f} m, {result.describe_result()}",
    )


run_scenario(check_refusal)
