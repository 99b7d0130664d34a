"""Bug: After a failed extension, the history lacks most records of the finished run, and no message says where they
are.

Promise: H3, and I19 (any other record stays).
Trigger: The program looks into its history as it goes. Its extension falls back to an earlier checkpoint, and a task
fails before the run has repeated the finished days. The control's program does not look into the history.
Cause: HistoryWriter::hide_later_records moves the later records to a hidden `.reprise-later-*.zarr`. Only
submit_completion or a later append puts them back, and this failure reaches neither.
"""

import os

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

DAY_COUNT = 12
OPTIONS = "--nodes 2 --workers 1 --checkpoint-interval 1000"


def check_history(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    fault_path = scenario.directory / "fault"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fault_path)
    command = [PYTHON, scenario.copy_source("model.py")]
    arguments = [int(not scenario.is_control), fault_path]
    first = scenario.complete_run(OPTIONS, [*command, DAY_COUNT, *arguments], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    fault_path.touch()
    resumed = scenario.complete_run(f"{OPTIONS} --resume", [*command, 2 * DAY_COUNT, *arguments], directory)
    require(resumed.status == 1 and "license server" in resumed.error, f"the extension gave {resumed.error}")
    record_count = len(zarr.open(str(directory / "history.zarr"), mode="r")["time"])
    actual = f"{record_count} records, and the entries {sorted(os.listdir(directory))}"
    return record_count == DAY_COUNT, f"the first run's {DAY_COUNT} records", actual


run_scenario(check_history)
