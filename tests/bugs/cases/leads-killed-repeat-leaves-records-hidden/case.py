"""Bug: After a kill of all processes, readers lack the records of a finished run that its repeat had hidden.

Trigger: a changed `--resume` falls back to an earlier checkpoint and looks into its history. The control does not.
"""

import zarr

from harness.processes import kill_all, require, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 1 --workers 1 --checkpoint-interval 1000"
MODEL = """
import os, signal, sys, reprise
runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(2, 1))
for day in range(1, 7):
    runtime.append_fields("history.zarr", {"level": level}, day)
    if day == 2:
        runtime.wait(runtime.request_checkpoint("spin-up"))
    if day == 3:
        level[:] = int(sys.argv[1] != "first")
        level[0]
    if day == 3 and sys.argv[1] != "first":
        if sys.argv[1] == "look":
            os.listdir("history.zarr/level")
        print("paused", file=sys.stderr, flush=True)
        signal.pause()
"""


def check_history(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    first = scenario.complete_run(OPTIONS, [PYTHON, "-c", MODEL, "first"], directory)
    require(first.status == 0, f"the first run has failed: {first.error}")
    command = [PYTHON, "-c", MODEL, "wait" if scenario.is_control else "look"]
    resumed = scenario.start_run(f"{OPTIONS} --resume", command, directory)
    wait_until(lambda: "paused" in resumed.error, "day 3")
    kill_all([resumed])
    record_count = len(zarr.open_consolidated(str(directory / "history.zarr"), mode="r")["time"])
    return record_count == 6, "6 records", record_count


run_scenario(check_history)
