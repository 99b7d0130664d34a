"""Bug: A log that `main` writes with fwprintf lacks lines if a disk is briefly full during a resume, with status 0 (F1,
K10; K14).

Trigger: another job fills the run directory's disk while the fast-forward writes its private copy, and frees it again.
If the resume ends with an error, it is repeated. In the control, the disk is never full.
Cause: the preloaded library does not wrap the wide-character functions, so it misses the failed write, and the short
copy replaces the log.
"""

import os

from harness.disk_image import fill_disk
from harness.processes import kill_all, run_checked, wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_log(scenario: Scenario) -> Verdict:
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    os.mkfifo(gate_path)
    gate = os.open(gate_path, os.O_RDWR)
    command = [scenario.build_program("model.cpp"), gate_path]
    disk = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk)
    run = LocalRun(scenario)
    run.run_directory = disk / "run"

    def wait_for_part(part: int) -> None:
        wait_until(lambda: f"part {part}" in run.launcher.error or run.launcher.poll() is not None, f"part {part}")

    os.write(gate, b"..")
    run.start_launcher([], command)
    wait_for_part(2)
    kill_all([run.launcher])
    run.start_launcher(["--resume"], command)
    wait_for_part(0)
    if not scenario.is_control:
        fill_disk(disk / "filler", 0)
    os.write(gate, b".")
    wait_for_part(1)
    (disk / "filler").unlink(missing_ok=True)
    os.write(gate, b"." * 20)
    status = run.wait_for_exit()
    if status == 1:
        status = run.run_to_end(["--resume"], command)
    line_count = read_text(run.working_directory / "log.txt").count("\n")
    return (
        (status, line_count) == (0, 30000),
        "status 0, 30000 lines",
        format_outcome(run, status, f"{line_count} lines"),
    )


run_scenario(check_log)
