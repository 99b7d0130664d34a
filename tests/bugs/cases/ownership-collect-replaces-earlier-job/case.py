"""Bug: `reprise collect` replaces the history of an earlier job by the hot start's records alone, with status 0.

Promise: H6, and I19 (any other record stays, or stops the run). Reprise 0.7.0 continues the collected history.
Trigger: no fault. Two consecutive jobs write days 1 to 4 and 5 to 8 under `--output-location local`, and each is
collected on the login host. The hosts' scratch disks are purged between the jobs, except in the control.
Cause: HistoryCollector::restore_generation (src/cli/history_collector.cpp) moves any other store aside if the copies
are a whole store, although the program has removed nothing, and all stored times precede those of the copies.
"""

import shutil

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict, select_outcome


def check_history(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("model.py")]
    directory = scenario.enter_directory("case")
    site = Site(scenario, 2)
    options = ["--quiet", "--workers", 1, "--output-location", "local", "--overwrite"]

    def run_and_collect(first_day: int, last_day: int) -> int | None:
        run = site.start_launcher("login", site.names, *options, "--", *model, first_day, last_day).wait_for_exit(60)
        require(run.status == 0, f"the run has failed: {run.describe_result()}")
        return site.start_launcher("login", site.names, command="collect").wait_for_exit(60).status

    require(run_and_collect(1, 4) == 0, "the first collection has failed")
    if not scenario.is_control:
        for disk in site.disks.values():
            for path in disk.iterdir():
                shutil.rmtree(path)
    status = run_and_collect(5, 8)
    days = zarr.open(str(directory / "history.zarr"), mode="r")["time"][:].tolist()
    outcome = select_outcome(status == 0 and days == list(range(1, 9)), status == 1 and days == [1, 2, 3, 4])
    return outcome, "status 0, the days 1 to 8", f"status {status}, the days {days}"


run_scenario(check_history)
