"""Bug: An extension deletes the arrays, attributes and files that the user has added to a history: status 0, no copy.

Promise: P3, and I19 (a run removes only what it has written). Reprise 0.7.0 keeps them.
Trigger: After its last checkpoint, the program changes a file in its history, such as a marker or an attribute. The
user adds to the finished store, and extends the run. The control's program writes no marker.
Cause: HistorySnapshots::restore_snapshot (src/files/server/history_snapshots.cpp) exchanges the real store for the
snapshot from before the marker. It carries over only the records, and removes the real store without a backup.
"""

import numpy as np
import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_additions(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    store = directory / "history.zarr"
    command = [PYTHON, scenario.copy_source("model.py")]
    should_mark = int(not scenario.is_control)
    first = scenario.complete_run("--nodes 2 --workers 1", [*command, 4, should_mark], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    group = zarr.open(str(store), mode="r+")
    group["area"] = np.arange(8.0)
    group["area"].attrs["_ARRAY_DIMENSIONS"] = group["level"].attrs["_ARRAY_DIMENSIONS"][1:]
    group.attrs["reviewer"] = "Ann"
    zarr.consolidate_metadata(str(store))
    (store / "README").write_text("Checked against the tide gauges.\n")

    resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 8, should_mark], directory)
    group = zarr.open(str(store), mode="r")
    additions = {"area": "area" in group, "reviewer": "reviewer" in group.attrs, "README": (store / "README").exists()}
    missing_names = [name for name, is_present in additions.items() if not is_present]
    record_count = len(group["time"])
    actual = (
        f"status {resumed.status}, {record_count} records, missing: {missing_names}, "
        f"{len(list(directory.rglob('area')))} copies of the array below the working directory"
    )
    return resumed.status == 0 and record_count == 8 and not missing_names, "8 records and all additions", actual


run_scenario(check_additions)
