"""Bug: After SIGTERM and a power loss, --resume is refused because the run takes its own unsynced rows for an edit.

Trigger: `reprise run --nodes 3`, default settings, ext4. `main` reads `history.txt` and appends to it. SIGTERM
stops the run with a final checkpoint, as a UPS warning does, and the machine loses

In the control, the disk keeps the unsynced writes.
"""

import os
import signal

from harness.disk_image import DiskImage, crash_machine
from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

PREVIOUS_ROWS = "".join(f"{step} 1\n" for step in range(1000))


def check_resume(scenario: Scenario) -> Verdict:
    model = scenario.build_program("continued_log.cpp", output="model")
    disk = DiskImage("disk")
    case = disk.mount_point / "case"
    case.mkdir()
    (case / "history.txt").write_text(PREVIOUS_ROWS)
    disk.sync_files()
    command = [scenario.reprise, "run", "--nodes", 3, "--run-directory", "../run"]
    launcher = scenario.start_process([*command, "--", model], name="first", cwd=case)
    require(poll_until(lambda: read_status("disk/run")["last_acknowledged_position"] > 0, 30), "no checkpoint")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.poll(25) == 143, "the run did not stop")
    # Another process's fsync commits the file system's journal, as the kernel does within 5 s.
    with open(disk.mount_point / "unrelated", "w") as file:
        os.fsync(file.fileno())
    crash_machine([launcher], [disk], keeps_unsynced_writes=scenario.is_control)
    status = scenario.start_process([*command, "--resume", "--", model], name="resume", cwd=case).poll(30)
    row_count = len(read_text(case / "history.txt").splitlines())
    return (
        status == 0 and row_count == 1200,
        "status 0 and 1200 rows",
        (
            f"status {status} and {row_count} rows; standard error ends with"
            f" {read_text('resume.stderr').splitlines()[-1:]}"
        ),
    )


run_scenario(check_resume)
