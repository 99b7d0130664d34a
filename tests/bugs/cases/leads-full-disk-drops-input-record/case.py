"""Bug: After the run directory's disk was briefly full, a recovery accepts a changed input. The run prints lines of
both versions of the file, and ends with status 0.

Promises: F3, F2, K10.
Trigger: The disk of the run directory is full while `main` reads 100 small inputs. Space is freed. Before the next
checkpoint, one input is edited, and a program is killed. The control has no full disk, and its recovery names the input
and stops.
Cause: InputLog::write_entry (src/files/server/input_log.cpp:35) closes the log after a failed write, without a message
or a retry, for the rest of the epoch. An absent entry reads as "not read".
"""

import os
import time

from harness.disk_image import fill_disk
from harness.processes import run_checked
from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    gates = scenario.create_directory("gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    run = LocalRun(scenario, {f"inflow/station-{index:03}.txt": "1\n" for index in range(100)})
    disk = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", disk)
    run.run_directory = disk / "run"
    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("ready")
    time.sleep(1)
    if not scenario.is_control:
        fill_disk(disk / "filler", 0)
    (gates / "read").touch()
    time.sleep(2)
    (disk / "filler").unlink(missing_ok=True)
    if run.launcher.poll() == 1:
        return not scenario.is_control, "a stop for the full disk", run.read_error()
    run.wait_for_line("inflow")
    time.sleep(2)
    (run.working_directory / "inflow/station-099.txt").write_text("901\n")
    run.kill_program(1)
    time.sleep(1)
    (gates / "finish").touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    is_right = (status, lines[1:]) in [(1, ["inflow 100"]), (0, ["inflow 100", "result 100"])]
    return is_right, "a stop, or the result 100", f"status {status}, {lines[1:]}, {run.read_error()}"


run_scenario(check_recovery)
