"""Bug: After `reprise resize`, the same command with `--resume` silently continues from an old checkpoint (B3, P1,
P12).

Trigger: on separate disks under ssh, `reprise run --hostfile` with three hosts and `--nodes 1`, and `reprise resize
--nodes 3`. The first host crashes, the run goes on, and SIGTERM stops it. All hosts are up again for the resume. In the
control, the last host crashes instead.
Cause: assign_hosts() uses only the first `--nodes` hosts, although status.json lists the added ones. The launcher does
not compare the checkpoint of those hosts with its own `last_acknowledged_position`, and then overwrites that.
"""

import json
import os
import signal

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Outcome, Verdict


def check_resume(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 4000, "-"]
    fast_marker, report_path = scenario.directory / "fast", scenario.directory / "report.json"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--nodes", 1, "--report", report_path]
    launcher = site.start_launcher("login", site.names, *options, "--", *command)
    scenario.wait_for_checkpoint("run")
    resize = scenario.run_reprise("resize", "--run-directory", "run", "--nodes", 3, timeout_seconds=60)
    require(resize.status == 0, f"reprise resize failed: {resize.describe_result()}")
    scenario.wait_for_checkpoint("run", site.read_status()["last_acknowledged_position"] + 1)
    crashed_host = "wave3" if scenario.is_control else "wave1"
    site.crash_host(crashed_host)
    scenario.wait_for_checkpoint("run", site.read_status()["last_acknowledged_position"] + 1500)
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit(60).status == 143, f"the stop failed: {launcher.describe_result()}")
    position = site.read_status()["last_acknowledged_position"]
    site.start_host(crashed_host)
    fast_marker.touch()
    resumed = site.start_launcher("login", site.names, *options, "--resume", "--", *command).wait_for_exit(40)
    expected = f"a resume from task {position}, or a refusal that keeps that checkpoint"
    if resumed.status != 0:
        is_refused = resumed.status == 1 and site.read_status()["last_acknowledged_position"] == position
        return is_refused or Outcome.STOPS, expected, resumed.describe_result()
    resumed_position = json.loads(report_path.read_text())["recoveries"][0]["resumed_position"]
    return (
        resumed_position >= position,
        expected,
        f"status 0 after a resume from task {resumed_position}, {resumed.error}",
    )


run_scenario(check_resume)
