"""Bug: Every local user can read the content of a file with mode 0600 in the run's checkpoints (X7, F10).

Trigger: no fault. A run on several machines, with the usual umask 022, appends to an existing private log in `main`.
The control does not use that log. The other user only searches the files that its permissions allow.
Cause: the checkpoint's metadata has the earlier content of every continued file, whatever its mode and directory. Only
the packs of outputs get mode 0600.
"""

import os

from harness.processes import require
from harness.scenario import SECOND_USER_ID, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

PRIVATE_TEXT = "confidential row 7f3a91c2"


def check_exposure(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    directory = scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 100, "-" if scenario.is_control else "l"]
    (directory / "log.txt").touch(0o600)
    (directory / "log.txt").write_text(PRIVATE_TEXT + "\n")
    site = Site(scenario, 3, is_shared=True)
    run = site.start_launcher("login", site.names, "--quiet", "--workers", 1, "--", *command).wait_for_exit(60)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    search = scenario.start_process(["grep", "-rlsF", PRIVATE_TEXT, "."], user_id=SECOND_USER_ID).wait_for_exit()
    paths = search.output.split()
    return not paths, "no readable copy of log.txt", f"{len(paths)} copies, such as {paths[:1]}"


run_scenario(check_exposure)
