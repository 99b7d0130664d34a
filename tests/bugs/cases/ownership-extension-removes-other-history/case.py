"""Bug: An extension takes another run's history out of the working directory, with status 0 and no message.

Promise: H6, and I19 (any other record stays, or stops the run before anything changes).
Trigger: A run renames its history after its last checkpoint. A second run writes a new history under the original
name. Then the first run is extended. In the control the user renames the first history, and the extension stops.
Cause: HistorySnapshots::restore_snapshot (src/files/server/history_snapshots.cpp) calls remove_store for whatever is
at the path, without the proof of the AppendLog. The only copy is then in the first run's replaced-outputs/.
"""

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --workers 1"


def check_other_history(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py")]
    final_name = "history.zarr" if scenario.is_control else "first.zarr"
    first = scenario.complete_run(OPTIONS, [*command, 1, 4, final_name], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    if scenario.is_control:
        (directory / "history.zarr").rename(directory / "first.zarr")
    second_options = [*OPTIONS.split(), "--run-directory", "second-run"]
    second = scenario.run_reprise("run", *second_options, "--", *command, 6, 9, "history.zarr", cwd=directory)
    require(second.status == 0, f"the second run has failed: {second.error}")

    resumed = scenario.complete_run(f"{OPTIONS} --resume", [*command, 1, 7, final_name], directory)
    times = {path.name: zarr.open(str(path), mode="r")["time"][:].tolist() for path in directory.glob("*.zarr")}
    is_kept = times.get("history.zarr") == [6, 7, 8, 9]
    return is_kept, "the second run's days 6 to 9 in history.zarr", f"status {resumed.status}, {times}"


run_scenario(check_other_history)
