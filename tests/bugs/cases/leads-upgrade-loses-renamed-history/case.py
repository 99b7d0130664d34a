"""Bug: The resume of a run of 0.7.0 leaves a renamed history without its first records, or a copy with later ones.

The status is 0. A stop is right if its advice leads to the right records.
Trigger: the program has renamed or copied its history after the checkpoint.

runs.tar.xz has two working directories of version 0.7.0, without `diagnostics`, `etcd`, `tls` and `pinned-code`:
`rename` has finished 10 steps, and `copy` was killed after step 9. In the control, this version runs 10 steps of each.
"""

import zarr

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resumes(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    if not scenario.is_control:
        run_checked("tar", "xf", scenario.find_source("runs.tar.xz"))
    for action, record_count in (("rename", 12), ("copy", 7)):
        directory = scenario.create_directory(action)
        if scenario.is_control:
            require(scenario.complete_run("--nodes 2", [program, action, 10], directory).status == 0, "the run failed")
        options = "--nodes 2 --workers 1 --resume --accept-changed-program"
        run = scenario.complete_run(options, [program, action, 12], directory)
        if run.status == 1 and "Give the store that path again" in run.error:
            (directory / "result.zarr").rename(directory / "history.zarr")
            run = scenario.complete_run(options, [program, action, 12], directory)
        expected = list(range(1, record_count + 1))
        levels = zarr.open_consolidated(str(directory / "result.zarr"), mode="r")["level"][:, 0].tolist()
        if run.status != 0 or levels != expected:
            return False, f"the levels {expected} after a {action}", f"{levels}, {run.describe_result()}"
    return True, "the records of a sequential run", "those"


run_scenario(check_resumes)
