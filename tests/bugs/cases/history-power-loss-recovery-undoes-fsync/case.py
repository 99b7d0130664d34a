"""Bug: A recovery replaces a file that the program has fsynced by an unsynced copy, and a power loss then empties it.

Trigger: `reprise run --nodes 3` with the working directory on XFS and the run directory on another file system.
`main` saves `restart.txt` with fsync, rename and an fsync of the directory.

In the control, no program is killed.
"""

import os
import signal
from pathlib import Path

from harness.disk_image import DiskImage, crash_machine
from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_restart_file(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    disk = DiskImage("disk", "xfs")
    case = disk.mount_point / "case"
    case.mkdir()
    disk.sync_files()
    launcher = scenario.start_process(
        [scenario.reprise, "run", "--nodes", 3, "--run-directory", Path("run").resolve(), "--", model],
        name="first",
        cwd=case,
    )
    require(poll_until(lambda: read_status("run")["last_acknowledged_position"] > 20, 30), "no checkpoint")
    expected_text = read_text(case / "restart.txt")
    require(expected_text.startswith("level"), "the program did not write restart.txt")
    if not scenario.is_control:
        os.kill(read_status("run")["pids"][1], signal.SIGKILL)
    require(launcher.poll(40) == 0, "the run failed")
    # Another process's fsync commits the file system's log, as the kernel does within 30 s.
    with open(disk.mount_point / "unrelated", "w") as file:
        os.fsync(file.fileno())
    crash_machine([launcher], [disk])
    text = read_text(case / "restart.txt")
    return text == expected_text, f"restart.txt to hold {expected_text!r}, which the program has fsynced", repr(text)


run_scenario(check_restart_file)
