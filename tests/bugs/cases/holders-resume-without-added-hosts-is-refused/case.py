"""Bug: A resume on the original host silently takes its old checkpoint, although added hosts have a newer one.

Trigger: `reprise resize --hostfile` adds two hosts, the first host is drained, and the run is stopped and resumed on
that host alone. Control: The resume lists the added hosts.
"""

import os
import signal

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    arguments = ["--quiet", "--workers", 1, "--", scenario.build_program("paced_model.cpp")]
    fast_marker, added_hosts = scenario.directory / "fast", scenario.directory / "added-hosts"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    added_hosts.write_text("\n".join(site.names[1:]))
    launcher = site.start_launcher("login", site.names[:1], *arguments)
    scenario.wait_for_checkpoint("run")
    for change in (["resize", "--nodes", 3, "--hostfile", added_hosts], ["drain", 0]):
        process = scenario.run_reprise(*change, "--run-directory", "run", timeout_seconds=60)
        require(process.status == 0, f"reprise {change[0]} failed: {process.describe_result()}")
    scenario.wait_for_checkpoint("run", site.read_status()["last_acknowledged_position"] + 100)
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit(60).status == 143, f"the stop failed: {launcher.describe_result()}")
    fast_marker.touch()
    if not scenario.is_control:
        refused = site.start_launcher("login", site.names[:1], "--resume", *arguments).wait_for_exit(60)
        if refused.status != 1 or not all(name in refused.error for name in site.names[1:]):
            return False, "a refusal that names the added hosts", refused.describe_result()
    resumed = site.start_launcher("login", site.names[1:], "--resume", *arguments).wait_for_exit(60)
    return resumed.status == 0, "a resume on the added hosts", resumed.describe_result()


run_scenario(check_resume)
