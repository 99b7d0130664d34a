"""Bug: Under `local`, every user of a host can read an output that replaces a file of `main` with mode 0600 (O8, O4).

Trigger: `--output-location local` on separate disks with the umask 022, and no fault. The files stay readable after
`collect`. A `chmod` after the launch has the same effect. The control uses `coordinator`. The other user only searches
the files that its permissions allow.
Cause: the writing node takes the replaced file's mode from its real disk, but `main` has created it only on rank 0's.
"""

import os

from harness.processes import require
from harness.scenario import PYTHON, SECOND_USER_ID, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_exposure(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    directory = scenario.enter_directory("case")
    command = [PYTHON, scenario.copy_source("private_outputs.py"), "file"]
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "coordinator" if scenario.is_control else "local"]
    run = site.start_launcher("login", site.names, *options, "--", *command).wait_for_exit(60)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
    disks = [path.name for path in (directory, *site.disks.values())]
    search_command = ["grep", "-rlsF", "confidential result", *disks]
    search = scenario.start_process(search_command, scenario.directory, user_id=SECOND_USER_ID).wait_for_exit()
    paths = search.output.split()
    return not paths, "no output that another user can read", paths


run_scenario(check_exposure)
