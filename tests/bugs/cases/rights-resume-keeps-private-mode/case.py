"""Bug: A resume makes a log readable again that the user has made private, and the run directory exposes printed lines.

Trigger: the run is stopped, and the user sets the mode of its log to 0600. The control leaves it at 0644.
"""

import os
import signal

from harness.processes import require
from harness.scenario import PYTHON, SECOND_USER_ID, Scenario, run_scenario
from harness.verdict import Verdict


def check_mode(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    directory = scenario.create_directory("case")
    command = [PYTHON, scenario.copy_source("model.py")]
    scenario.copy_source("small_model.py")
    launcher = scenario.start_run("--nodes 2 --workers 1", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit().status == 143, f"the stop failed: {launcher.describe_result()}")
    expected_mode = 0o644 if scenario.is_control else 0o600
    (directory / "log.txt").chmod(expected_mode)
    resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", command, directory, 60)
    require(resumed.status == 0, f"the resume failed: {resumed.describe_result()}")
    search = scenario.start_process(["grep", "-rlsF", "private row", "run"], directory, user_id=SECOND_USER_ID)
    result = (directory / "log.txt").stat().st_mode & 0o777, search.wait_for_exit().output
    return result == (expected_mode, ""), f"the mode {expected_mode:o} and no copy", f"{result[0]:o}, {result[1]!r}"


run_scenario(check_mode)
