"""Bug: A recovery gives the files of `main` a mode that the directory's default ACL excludes, so others can read them
(F1, K2).

Trigger: the working directory has a default ACL with `other::---`, as a project directory does, and the run directory
is elsewhere. One program is killed. log.txt changes from mode 660 to 644. The control omits the kill.
Cause: the fast-forward creates its private copy in the node's directory, with the umask. ViewEditor::install_copy()
installs that copy, and copy_access_rights() keeps its mode.
"""

import os
import struct

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OWNER, OWNING_GROUP, NAMED_GROUP, MASK, OTHERS, NO_ID = 1, 4, 8, 16, 32, 0xFFFFFFFF
ENTRIES = [(OWNER, 7, NO_ID), (OWNING_GROUP, 7, NO_ID), (NAMED_GROUP, 7, 61003), (MASK, 7, NO_ID), (OTHERS, 0, NO_ID)]
DEFAULT_ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ENTRIES)


def check_mode(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    command = [scenario.build_program("selectable_model.cpp"), 2000, "l"]
    fast_marker, run_directory = scenario.directory / "fast", scenario.directory / "run"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    directory = scenario.create_directory("project")
    os.setxattr(directory, "system.posix_acl_default", DEFAULT_ACL)
    (directory / "reference.txt").touch()
    options = ["--quiet", "--nodes", 2, "--workers", 1, "--run-directory", run_directory]
    launcher = scenario.start_reprise("run", *options, "--", *command, cwd=directory)
    scenario.wait_for_checkpoint(run_directory, 200)
    if not scenario.is_control:
        scenario.signal_program(run_directory, 0)
    fast_marker.touch()
    require(launcher.wait_for_exit(60).status == 0, f"the run failed: {launcher.describe_result()}")
    expected_mode, mode = (f"{(directory / name).stat().st_mode & 0o777:o}" for name in ("reference.txt", "log.txt"))
    return mode == expected_mode, f"the mode {expected_mode}", f"the mode {mode}"


run_scenario(check_mode)
