"""Bug: `--resume --nodes 4` fails because it starts a dead fifth host, although the four have the checkpoint (N12, P1).

0.7.0 resumed on the first four hosts of the file.
Trigger: On separate disks under ssh, a run on five hosts is stopped, and the host of rank 0 dies. The user moves it to
the end of the host file, and resumes with `--nodes 4`. In the control, another host dies.
Cause: add_checkpoint_hosts() adds the former rank 0's host as a spare, and a launcher requires each of its nodes at the
start. The same applies to all earlier hosts if `--nodes` omits three or more.
"""

import os
import signal

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Outcome, Verdict

OPTIONS = ["--quiet", "--workers", 1, "--checkpoint-interval", 0.5]


def check_resume(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 1500, "-"]
    fast_marker = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 5)
    launcher = site.start_launcher("login", site.names, *OPTIONS, "--", *command)
    scenario.wait_for_checkpoint("run")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit(60).status == 143, f"the stop failed: {launcher.describe_result()}")
    dead_host = "wave2" if scenario.is_control else "wave1"
    site.crash_host(dead_host)
    fast_marker.touch()
    host_names = [name for name in site.names if name != dead_host] + [dead_host]
    resumed = site.start_launcher("login", host_names, *OPTIONS, "--nodes", 4, "--resume", "--", *command)
    resumed.wait_for_exit(120)
    return resumed.status == 0 or Outcome.STOPS, "status 0", resumed.describe_result()


run_scenario(check_resume)
