"""Guards the sharing of checkpoints with a project: its members must not find a private log in them.

Trigger: no fault. A run on several machines, in a directory with the project's group, appends to a log of mode 0600.
In the control, the group may read that log, and the checkpoints have it.
"""

import os

from harness.processes import require
from harness.scenario import PYTHON, SECOND_USER_ID, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

PRIVATE_TEXT = "confidential row 7f3a91c2"
GROUP_ID = 61003


def check_exposure(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    directory = scenario.enter_directory("case")
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py")]
    site = Site(scenario, 3, is_shared=True)
    os.chown(directory, -1, GROUP_ID)
    directory.chmod(0o2775)
    (directory / "log.txt").touch(0o640 if scenario.is_control else 0o600)
    (directory / "log.txt").write_text(PRIVATE_TEXT + "\n")
    run = site.start_launcher("login", site.names, "--quiet", "--workers", 1, "--", *command).wait_for_exit(60)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    search_command = ["grep", "-rlsF", "--include=*.pack", PRIVATE_TEXT, "."]
    search = scenario.start_process(search_command, user_id=SECOND_USER_ID, group_ids=[GROUP_ID]).wait_for_exit()
    paths = search.output.split()
    return bool(paths) == scenario.is_control, "copies only of a readable log.txt", f"{len(paths)} copies"


run_scenario(check_exposure)
