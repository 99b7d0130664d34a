"""Bug: The file of `./model > log` lacks lines if the run directory's disk is briefly full during a resume (status 0).

Trigger: Another job fills that disk while the fast-forward calls `printf`, and frees it again. If the resume fails
with an error, it is repeated.

Control: The disk is never full.
"""

import os

from harness.disk_image import fill_disk
from harness.processes import kill_all, run_checked, wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_log(scenario: Scenario) -> Verdict:
    gate_path = scenario.create_directory("direct") / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    os.mkfifo(gate_path)
    gate = os.open(gate_path, os.O_RDWR)
    command = ["bash", "-c", f"{scenario.build_program('model.cpp')} {gate_path} > log"]
    run = LocalRun(scenario)
    disk = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk)
    run.run_directory = disk / "run"
    os.write(gate, b"01")
    run.start_launcher(["--nodes", 1], command)
    wait_until(lambda: "part 2" in run.launcher.error, "the checkpoint")
    kill_all([run.launcher])

    run.start_launcher(["--nodes", 1, "--resume"], command)
    wait_until(lambda: "part 0" in run.launcher.error, "part 0")
    if not scenario.is_control:
        fill_disk(disk / "filler", 0)
    os.write(gate, b"0")
    wait_until(lambda: "part 1" in run.launcher.error or "copy of log" in run.launcher.error, "part 1 or an error")
    (disk / "filler").unlink(missing_ok=True)
    os.write(gate, b"12")
    status = run.wait_for_exit()
    if status == 1:
        os.write(gate, b"012")
        status = run.run_to_end(["--nodes", 1, "--resume"], command)
    line_count = len(read_text(run.working_directory / "log").splitlines())
    return status == 0 and line_count == 30000, "status 0, 30000 lines", format_outcome(run, status, line_count)


run_scenario(check_log)
