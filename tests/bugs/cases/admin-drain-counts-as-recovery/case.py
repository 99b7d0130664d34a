"""Bug: A drain of rank 0 is reported as a recovery from a killed process if the program continues a log (M1, P13).

Trigger: no fault. On separate disks under ssh, `main` appends to a log that only the first host has from the previous
job, and node 0 is drained. The control has no earlier log.
Cause: the new rank 0 kills its standby to restart it with the checkpoint's content of the log, and that counts as a
failure.
"""

import json
import os

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_report(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 2000, "l"]
    fast_marker, report_path = scenario.directory / "fast", scenario.directory / "report.json"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    if not scenario.is_control:
        (site.disks["wave1"] / "log.txt").write_text("previous job\n")
    options = ["--quiet", "--workers", 1, "--report", report_path]
    launcher = site.start_launcher("login", site.names, *options, "--", *command)
    scenario.wait_for_checkpoint("run", 600)
    drain = scenario.run_reprise("drain", "--run-directory", "run", 0, timeout_seconds=60)
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    fast_marker.touch()
    require(launcher.wait_for_exit(90).status == 0, f"the run failed: {launcher.describe_result()}")
    causes = [entry["cause"] for entry in json.loads(report_path.read_text())["recoveries"]]
    return not causes, "no entry in `recoveries`", causes


run_scenario(check_report)
