"""Bug: `reprise resize` exits with 0 before the spare has joined, also if its host is down (M2, M5).

Trigger: `reprise run --nodes 2 --spares 1` under ssh. After `reprise drain 2`, `reprise resize --nodes 2 --hostfile`
is to restore the spare, on a host that is down. The launcher's refusal then stays in the run directory, and the next
`reprise drain` fails with it, although its node is drained. In the control, the host is up, and the check waits 5 s.
Cause: resize_run() waits only for the count of active nodes, and submit_request() takes any refusal for its own.
"""

import os
import time

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_spare(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 1000000, "-"]
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "fast")
    site = Site(scenario, 4)
    site.start_launcher("login", site.names[:3], "--quiet", "--workers", 1, "--spares", 1, "--", *command)
    scenario.wait_for_checkpoint("run")
    drain = scenario.run_reprise("drain", "--run-directory", "run", 2, timeout_seconds=60)
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    if not scenario.is_control:
        site.reject_packets("wave4", "192.0.2.100")
    host_file = scenario.directory / "more-hosts"
    host_file.write_text("wave4\n")
    arguments = ["--run-directory", "run", "--nodes", 2, "--hostfile", host_file]
    resize = scenario.run_reprise("resize", *arguments, timeout_seconds=60)
    time.sleep(5)
    states = [node["state"] for node in site.read_status()["nodes"]]
    is_right = resize.status == 1 or (resize.status == 0 and "spare" in states)
    return is_right, "a spare, or status 1", f"status {resize.status} and the nodes {states}"


run_scenario(check_spare)
