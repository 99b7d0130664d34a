"""Bug: After a resume on fewer nodes, `reprise resize` starts spares that no option has requested, as second nodes on
hosts that have one (M5).

Trigger: On separate disks under ssh, a run on five hosts is resumed with `--nodes 2` and no `--spares`, and resized to
five nodes. It then has eight. The control resumes with `--nodes 5`.
Cause: add_checkpoint_hosts() counts the hosts that it adds for their copies in `options.spare_count`, which
Resizer::resize() takes for the user's `--spares`.
"""

import os
import signal

from harness.processes import require
from harness.scenario import Scenario, read_status, run_scenario
from harness.site import Site
from harness.verdict import Verdict

OPTIONS = ["--quiet", "--workers", 1, "--checkpoint-interval", 0.5]


def check_resize(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 100000, "-"]
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "fast")
    site = Site(scenario, 5)
    launcher = site.start_launcher("login", site.names, *OPTIONS, "--", *command)
    scenario.wait_for_checkpoint("run")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit(60).status == 143, f"the stop failed: {launcher.describe_result()}")
    position = read_status("run")["last_acknowledged_position"]
    node_count = 5 if scenario.is_control else 2
    site.start_launcher("login", site.names, *OPTIONS, "--nodes", node_count, "--resume", "--", *command)
    scenario.wait_for_checkpoint("run", position + 1)
    resize = scenario.run_reprise("resize", "--run-directory", "run", "--nodes", 5, timeout_seconds=60)
    require(resize.status == 0, f"reprise resize failed: {resize.describe_result()}")
    status = read_status("run")
    hosts = sorted(status["hosts"][index] for index in status["workers"] + status["spares"])
    return hosts == site.names, "one node on each host", f"nodes on {hosts}"


run_scenario(check_resize)
