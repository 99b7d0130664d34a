"""Bug: Once the user has archived a collected history, `reprise collect` refuses the records of an extension.

Promise: H7 (a new store begins) and P10. Reprise 0.7.0 collects them into a new store.
Trigger: no fault. A run under `--output-location local` is collected on the login host, and the user moves the history
away there. The run is extended, and collected again. The control leaves the history in place.
Cause: HistoryCollector::restore_generation (src/cli/history_collector.cpp) lets only rank 0's machine begin a store
whose first record has a predecessor, although an earlier `collect` has delivered that predecessor here.
"""

import zarr

from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict, select_outcome


def check_history(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("model.py")]
    directory = scenario.enter_directory("case")
    site = Site(scenario, 2)

    def run_and_collect(option: str, last_day: int) -> Process:
        options = ["--quiet", "--workers", 1, "--output-location", "local", option]
        run = site.start_launcher("login", site.names, *options, "--", *model, 1, last_day).wait_for_exit(60)
        require(run.status == 0, f"the run has failed: {run.describe_result()}")
        return site.start_launcher("login", site.names, command="collect").wait_for_exit(60)

    require(run_and_collect("--overwrite", 4).status == 0, "the first collection has failed")
    if not scenario.is_control:
        (directory / "history.zarr").rename(directory / "archive.zarr")
    collect = run_and_collect("--resume", 8)
    days = [day for path in sorted(directory.glob("*.zarr")) for day in zarr.open(str(path), mode="r")["time"][:]]
    outcome = select_outcome(collect.status == 0 and set(days) == set(range(1, 9)), collect.status == 1)
    return outcome, "status 0, the days 1 to 8", f"status {collect.status}, the days {days}: {collect.error[-300:]}"


run_scenario(check_history)
