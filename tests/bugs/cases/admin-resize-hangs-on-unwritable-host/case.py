"""Bug: `reprise resize` never returns if the added host cannot create its node directory (M2, N7).

Trigger: under ssh, the scratch disk of the third host is mounted read-only, as after an I/O error. `reprise resize
--nodes 3` then reports "waiting for a checkpoint" for as long as the run lasts. In the control, the disk is writable.
Cause: RemoteLauncher::start_added_nodes() gives up only a node that fails before its SetupReply, and run_remote_agent()
locks the directory after that reply.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_resize(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 1000000, "-"]
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "fast")
    site = Site(scenario, 3)
    site.run_on_host("wave3", f"mkdir run; mount -t tmpfs -o {'rw' if scenario.is_control else 'ro'} tmpfs run")
    site.start_launcher("login", site.names, "--quiet", "--workers", 1, "--nodes", 2, "--", *command)
    scenario.wait_for_checkpoint("run")
    resize = scenario.run_reprise("resize", "--run-directory", "run", "--nodes", 3, timeout_seconds=45)
    active_count = [node["state"] for node in site.read_status()["nodes"]].count("running")
    is_right = (resize.status, active_count) == (0, 3) or (resize.status == 1 and not scenario.is_control)
    return is_right, "three active nodes, or status 1", resize.describe_result()


run_scenario(check_resize)
