"""Bug: Outputs lack the group and the default ACL that `main` has given their directory, so all users can read them.

A node that is ahead of rank 0 creates the directory and its hidden staging directory before rank 0 changes the rights.
Trigger: rank 0 lags, here by a pause of 2 s, which causes no recovery. In the control, rank 1 lags.
"""

import signal
import time

from harness.processes import require, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_rights(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    launcher = scenario.start_run("--nodes 2 --workers 1", [PYTHON, scenario.copy_source("model.py")], directory)
    wait_until(lambda: "ready" in launcher.output, "the first step")
    rank = 1 if scenario.is_control else 0
    scenario.signal_program(directory / "run", rank, signal.SIGSTOP)
    time.sleep(2)
    scenario.signal_program(directory / "run", rank, signal.SIGCONT)
    require(launcher.wait_for_exit().status == 0, f"the run failed: {launcher.describe_result()}")
    statuses = [(directory / "out" / name).stat() for name in ("0.txt", "5.txt")]
    rights = [f"mode {status.st_mode & 0o777:o} and group {status.st_gid}" for status in statuses]
    return rights == 2 * ["mode 640 and group 61003"], "mode 640 and group 61003 twice", f"{rights} {launcher.error}"


run_scenario(check_rights)
