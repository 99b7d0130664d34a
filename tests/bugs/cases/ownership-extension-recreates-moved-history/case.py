"""Bug: An extension recreates a history that the user has moved away, so the archive's records exist twice.

Promise: H7 and O7. Reprise 0.7.0 begins a new store.
Trigger: After its last checkpoint, the program writes a marker into its history. The user archives the finished store,
and extends the run. The control's program writes no marker.
Cause: HistorySnapshots::restore_snapshot (src/files/server/history_snapshots.cpp) takes an absent store for one that
the program has removed, although the snapshot precedes only a change inside the store.
"""

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_history(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py")]
    should_mark = int(not scenario.is_control)
    first = scenario.complete_run("--nodes 2 --workers 1", [*command, 4, should_mark], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    (directory / "history.zarr").rename(directory / "archive.zarr")
    status = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 8, should_mark], directory).status
    days = zarr.open(str(directory / "history.zarr"), mode="r")["level"][:, 0].tolist() if status == 0 else []
    return days == [5, 6, 7, 8], "the days 5 to 8 in the new history", f"status {status}, the days {days}"


run_scenario(check_history)
