"""Bug: The run ends with status 1 if the user moves its history away while a record is being published.

Promises: H7; docs/history-and-forcing.md permits the move "while the run continues".
Trigger: The store is renamed from outside, up to 40 times during 200 records. The control does not move it.
Cause: `append_records` checks once that the store exists, and then uses its path for each rename and fsync.
`publish_records` repeats only after a full disk, so the ENOENT ends the run.
"""

import json
import struct
import time
from pathlib import Path

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

RECORD_COUNT = 200
MAX_MOVE_COUNT = 40


def read_times(store: Path) -> list[float]:
    count = json.loads((store / ".zmetadata").read_text())["metadata"]["time/.zarray"]["shape"][0]
    return list(struct.unpack_from(f"<{count}d", (store / "time/0").read_bytes())) if count else []


def check_moves(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 2], [PYTHON, scenario.copy_source("model.py")])
    store = run.working_directory / "history.zarr"
    move_count = 0
    deadline = time.monotonic() + 40
    while not scenario.is_control and move_count < MAX_MOVE_COUNT and time.monotonic() < deadline:
        if run.launcher.poll(0.047) is not None:
            break
        if store.exists():
            move_count += 1
            store.rename(run.working_directory / f"moved-{move_count}.zarr")
    status = run.wait_for_exit()
    times = {value for path in run.working_directory.glob("*.zarr") for value in read_times(path)}
    outcome = select_outcome(status == 0 and times == set(range(1, RECORD_COUNT + 1)), status == 1)
    actual = format_outcome(run, status, f"{len(times)} records")
    return outcome, f"status 0, {RECORD_COUNT} records in all stores together", f"{actual} after {move_count} moves"


run_scenario(check_moves)
