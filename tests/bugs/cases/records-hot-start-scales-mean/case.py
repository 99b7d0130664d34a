"""Bug: After a hot start inside its interval, a mean is several times too large, and its `time_bounds` are too short.

Promise: H4 (a mean is weighted by duration, and continues across a restart).
Trigger: The program saves the mean with its other fields in `save_fields`, and the next run loads it. The status is 0,
and the mean of a constant 10 is 40. The control has no hot start.
Cause: The duration is a hidden second field, which `save_fields` and `load_fields` neither carry nor refuse. The record
divides the sums of both runs by the duration of the second.
"""

import zarr
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_hot_start(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    model = [PYTHON, scenario.copy_source("model.py")]
    expected = "the mean 10.0 from time 0.0 on, or a refusal"
    for steps in [(1, 4)] if scenario.is_control else [(1, 3), (4, 4)]:
        status = run.run_to_end(["--nodes", 2, "--overwrite"], [*model, *steps])
        if status != 0:
            is_refused = status == 1 and not scenario.is_control and "mean" in run.read_error()
            return is_refused, expected, f"status {status} ({run.read_error()})"
    store = zarr.open_consolidated(str(run.working_directory / "history.zarr"), mode="r")
    mean, start_time = store["mean"][0, 0], store["time_bounds"][0, 0]
    return (mean, start_time) == (10, 0), expected, f"the mean {mean} from time {start_time} on"


run_scenario(check_hot_start)
