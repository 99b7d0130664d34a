"""Bug: A disk that is full for a while ends the run if etcd must start meanwhile.

Trigger: The run directory's file system has space for the first checkpoint, but not for etcd's write-ahead log. The
space is freed once the run reports its wait.

Control: The file system is not filled.
"""

import os

from harness.processes import run_checked, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

DISK_MIB, FREE_MIB = 600, 20


def check_run(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 120, 1]
    disk = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs", disk)
    with open(disk / "filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, 1 if scenario.is_control else (DISK_MIB - FREE_MIB) << 20)
    run = scenario.start_reprise("run", "--nodes", 3, "--workers", 1, "--run-directory", disk / "run", "--", *command)
    wait_until(lambda: run.poll() is not None or "waiting for free space" in run.error, "a report of the wait")
    (disk / "filler").unlink()
    status = run.wait_for_exit(40).status
    return (status, run.output) == (0, run_checked(*command)), "status 0 and all lines", f"{status}; {run.error}"


run_scenario(check_run)
