"""Bug: `reprise run --hostfile` ignores the user's umask, so all users can read the results and checkpoints (status 0).

Trigger: no fault. `umask 077; reprise run --hostfile ...` on hosts with their own disks. The agents have the umask of
sshd's session, 022. The control starts the nodes on the launcher's host.
"""

import os
import stat

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("model.py")]
    directory = scenario.enter_directory("case")
    os.umask(0o022)
    site = Site(scenario, 2)
    os.umask(0o077)
    if scenario.is_control:
        run = scenario.complete_run("--nodes 2", program, directory)
    else:
        run = site.start_launcher("login", site.names, "--", *program).wait_for_exit()
        directory = site.disks["wave1"]
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    paths = [directory / name for name in ("result.txt", "log.txt", "run")]
    paths.append(next(directory.glob("run/node-0/checkpoints/[0-9]*.pack")))
    is_private = all(path.stat().st_mode & 0o077 == 0 for path in paths)
    modes = {path.name[-10:]: stat.filemode(path.stat().st_mode) for path in paths}
    return is_private, "no permission for the group and others", modes


run_scenario(run_steps)
