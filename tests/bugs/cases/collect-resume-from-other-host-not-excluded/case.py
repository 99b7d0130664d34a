"""Bug: A run can be resumed from another host while `reprise collect` uses its node directories.

Trigger: ssh, separate disks, `--output-location local`. `collect` on the launcher's host waits for a host whose disk
hangs, for which a FIFO stands, while `reprise node --resume` starts on another one. The control has started the run
with `reprise node`, whose hosts have a lock file at the top of the run directory.
"""

import os
from pathlib import Path

from harness.processes import ScenarioError, require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def has_read_lock(run_directory: Path) -> bool:
    inodes = [path.stat().st_ino for path in run_directory.rglob("reprise.lock")]
    lines = Path("/proc/locks").read_text().splitlines()
    return any(" READ " in line and f":{inode} " in line for line in lines for inode in inodes)


def check_exclusion(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("file_operations.cpp"), 0, "tile-out a 3"]
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    if scenario.is_control:
        processes = site.start_nodes(site.names, *options, "--", *command)
    else:
        processes = [site.start_launcher("login", site.names, *options, "--", *command)]
    require(set(wait_for_all(processes, 60)) == {0}, f"the run failed: {processes[0].describe_result()}")
    hanging_path = site.disks["wave3"] / "run/node-2/reprise.lock"
    hanging_path.unlink()
    os.mkfifo(hanging_path)
    collect = site.start_launcher("login", site.names, "--timeout", 120, command="collect")
    expected = "a refusal, since the directory is in use"
    try:
        wait_until(lambda: has_read_lock(site.disks["wave1"] / "run"), "a lock on wave1")
    except ScenarioError:
        return False, expected, "no lock on wave1"
    node = site.start_nodes(site.names, *options, "--resume", "--", *command, indices=[0])[0].wait_for_exit(30)
    require(collect.poll() is None, f"reprise collect has ended: {collect.describe_result()}")
    return "in use" in node.error, expected, node.describe_result()


run_scenario(check_exclusion)
