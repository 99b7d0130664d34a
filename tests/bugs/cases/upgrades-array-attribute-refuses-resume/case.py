"""Bug: A Python run of 0.4.0 whose store has a zero-dimensional array as an attribute cannot be resumed (status 1).

Trigger: no fault. 0.4.0 hashed that attribute as an integer, and this version as a float. run.tar.xz has the working
directory of 2 steps under version 0.4.0, without `diagnostics`, `etcd`, `tls` and `pinned-code`. The run is extended
twice. In the control, this version has started the run.
"""

import json

from harness.processes import require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_extension(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    directory = scenario.create_directory("case")
    if scenario.is_control:
        require(scenario.complete_run("--nodes 2", [PYTHON, model, 2], directory).status == 0, "the first run failed")
    else:
        run_checked("tar", "xf", scenario.find_source("run.tar.xz"), "-C", directory)
    times = []
    for step_count in (3, 5):
        options = "--nodes 2 --resume --accept-changed-program"
        run = scenario.complete_run(options, [PYTHON, model, step_count], directory)
        if run.status != 0:
            return Outcome.STOPS, "status 0", run.describe_result()
        for name in (".zattrs", "level/.zattrs"):
            times.append(json.loads((directory / "state.zarr" / name).read_text())["time"])
    expected_times = [1.5, 1.5, 2.5, 2.5]
    return times == expected_times, expected_times, times


run_scenario(check_extension)
