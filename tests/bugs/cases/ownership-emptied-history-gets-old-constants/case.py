"""Bug: A history that begins in an emptied directory gets the constants of the previous history, with status 0.

Promise: R1, and I19 (a history is an ordinary path for `main`).
Trigger: Between two members, `main` moves or removes the entries of the store, and keeps its directory, as it must
for a mount point. The second member has other constants and later times. The control also removes the directory.
Cause: HistoryStores::prepare_change (src/files/server/history_stores.cpp) ends a generation only if the store's own
path changes. StagedConstants therefore omits the new chunks, and ConstantCache::stage_chunks supplies the old ones.
"""

import zarr

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_constants(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py"), int(not scenario.is_control)]
    status = scenario.complete_run("--nodes 2 --workers 1", command, directory).status
    groups = [zarr.open(str(path), mode="r") for path in sorted(directory.glob("member-*.zarr"))]
    depths = [float(group["depth"][0]) if "depth" in group else None for group in groups]
    outcome = select_outcome(status == 0 and depths == [10, 20], status == 1)
    return outcome, "status 0, the depths [10.0, 20.0]", f"status {status}, the depths {depths}"


run_scenario(check_constants)
