"""Bug: After --resume-from and a power loss, --resume silently drops lines of standard output.

Trigger: a run is stopped at step 300 and continued with `--resume-from spin-up` (step 20). After a new checkpoint
the machine loses power, and the user passes `--resume`. Standard output is on a disk that loses nothing.

In the control, the run directory's disk keeps the unsynced writes too.
"""

import signal

from harness.disk_image import DiskImage, crash_machine
from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    disk = DiskImage("disk")
    command = [scenario.reprise, "run", "--nodes", 3, "--run-directory", "disk/run"]
    launcher = scenario.start_process([*command, "--", model], name="first")
    require(poll_until(lambda: "step 300 " in read_text("first.stdout"), 30), "the run did not reach step 300")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.poll(25) == 143, "the run did not stop")
    disk.sync_files()
    launcher = scenario.start_process([*command, "--resume-from", "spin-up", "--", model], name="branch")
    require(
        poll_until(lambda: 40 < read_status("disk/run")["last_acknowledged_position"] < 250, 30),
        "no checkpoint after spin-up",
    )
    crash_machine([launcher], [disk], keeps_unsynced_writes=scenario.is_control)
    status = scenario.start_process([*command, "--resume", "--", model], name="branch").poll(30)
    steps = {int(line.split()[1]) for line in read_text("branch.stdout").splitlines()}
    missing_steps = sorted(set(range(21, 400)) - steps)
    return (
        status == 0 and not missing_steps,
        "status 0, and the lines of steps 21 to 399 from the last two commands",
        f"status {status}, and {len(missing_steps)} lines missing {missing_steps[:1] + missing_steps[-1:]}",
    )


run_scenario(check_lines)
