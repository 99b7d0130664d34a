"""Bug: Under `local`, `reprise collect` replaces the history of one branch by the records of another (P10, H1, O4). The
status is 0.

Trigger: no fault. Each of two branches appends to one path, and renames the store to its scenario's name. The control
collects after each command.
"""

import zarr

from harness.processes import require
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

COMMANDS = [([], "calm"), (["--resume-from", "spin-up"], "storm")]
EXPECTED_VALUES = {"calm": [2, 3, 4], "storm": [101, 201, 301]}


def check_histories(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    cluster = Cluster(scenario, 3)
    for options, name in COMMANDS:
        status = cluster.run_to_end(["--output-location", "local", *options], [PYTHON, model, name])
        require(status == 0, f"{name} failed: {cluster.read_error()}")
        if scenario.is_control:
            require(cluster.collect_outputs() == 0, f"the collection after {name} failed")
    require(cluster.collect_outputs() == 0, "the collection failed")
    directory = cluster.get_working_directory(0)
    values = {name: zarr.open(str(directory / f"{name}.zarr"), "r")["state"][:, 0].tolist() for name in EXPECTED_VALUES}
    return values == EXPECTED_VALUES, str(EXPECTED_VALUES), f"status 0, {values}"


run_scenario(check_histories)
