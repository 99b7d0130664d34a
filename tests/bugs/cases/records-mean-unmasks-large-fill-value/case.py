"""Bug: In a mean, a cell that always has the `_FillValue` `huge(1d0)` becomes an unmasked infinity. The status is 0.

Promise: H4; "A cell that always has the `_FillValue` stays masked" in docs/history-and-forcing.md.
Trigger: A fill value near the largest double, as Fortran's `huge`. The control has 1e20.
Cause: `add_weighted_values` overflows, and `convert_elements` restores only a quotient that is near the fill value.
"""

import zarr
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_mean(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    status = run.run_to_end(
        ["--nodes", 2], [scenario.build_program("model.f90"), *(["small"] if scenario.is_control else [])]
    )
    expected = "the fill value and 3.0, or a refusal of the fill value"
    if status != 0:
        is_refused = status == 1 and not scenario.is_control and "_FillValue" in run.launcher.error
        return is_refused, expected, format_outcome(run, status, "")
    array = zarr.open_consolidated(str(run.working_directory / "history.zarr"), mode="r")["level"]
    values = array[0, :2].tolist()
    return values == [array.fill_value, 3], expected, f"{values} with the fill value {array.fill_value}"


run_scenario(check_mean)
