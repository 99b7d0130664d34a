"""Bug: A hot start from `reprise export` refuses a mean, and blames Reprise 0.7.0, although the store has its duration.

Promise: H4 (a mean continues across a restart), and P9.
Trigger: The checkpoint lies inside the interval of a mean. The control starts from the store of `save_fields`.
Cause: `export` names the companions "duration of mean 1.1" and "extremes of mean 1.1", but load_with_means
(src/runtime/time_means.cpp) looks only for "reprise_duration_of_NAME".
"""

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_mean(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    model = [PYTHON, scenario.copy_source("model.py")]
    first = scenario.complete_run("--nodes 2 --workers 1", [*model, "first"], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    if scenario.is_control:
        (directory / "saved.zarr").rename(directory / "state.zarr")
    else:
        export = scenario.run_reprise("export", "--run-directory", "run", "state.zarr", cwd=directory)
        require(export.status == 0, f"the export has failed: {export.error}")
    status = scenario.complete_run("--nodes 2 --workers 1 --overwrite", [*model, "hot"], directory).status
    mean = zarr.open(str(directory / "history.zarr"), mode="r")["mean"][0, 0] if status == 0 else None
    return select_outcome(mean == 3.5, status == 1), "status 0, the mean 3.5", f"status {status}, the mean {mean}"


run_scenario(check_mean)
