"""Bug: A branch from a checkpoint of 0.4.0 loads the version of a store that was saved after it (status 0).

Trigger: no fault. disks.tar.xz has a run of model.py under version 0.4.0, without its logs and diagnostics. It has
overwritten the store after the checkpoint. In the control, this version makes that run.
"""

import shutil

from harness.processes import require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

COMMAND = [PYTHON, "model.py"]


def check_branch(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    shutil.copy(scenario.find_source("model.py"), directory)
    if scenario.is_control:
        require(scenario.complete_run("--workers 1", COMMAND, directory).status == 0, "the first run failed")
    else:
        run_checked("tar", "xf", scenario.find_source("disks.tar.xz"))
    branch = scenario.complete_run("--resume-from spin-up --accept-changed-program", [*COMMAND, "--load"], directory)
    is_named = "state.zarr" in branch.error and "`reprise export`" in branch.error
    is_refused = not scenario.is_control and branch.status == 1 and is_named
    is_exact = branch.result == (0, "loaded step 1\n")
    return is_exact or is_refused, "step 1, or an error that names the store", branch.describe_result()


run_scenario(check_branch)
