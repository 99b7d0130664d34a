"""Bug: On XFS, a power loss empties status.json: `reprise status` denies the run, and the requeued reprise.sbatch job
fails.

Trigger: reprise.sbatch, run directly with bash, with its run directory on XFS. The machine loses power after a
checkpoint, and the script runs again with SLURM_RESTART_COUNT=1. In the control, the disk keeps the unsynced
writes.

In the control, the disk keeps the unsynced writes.
"""

import os
import subprocess
import time

from harness.disk_image import DiskImage, crash_machine
from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_requeue(scenario: Scenario) -> Verdict:
    model = scenario.build_program("line_printer.cpp", output="model")
    disk = DiskImage("disk", "xfs")
    environment = {**os.environ, "PATH": f"{scenario.prefix}/bin:{os.environ['PATH']}"}
    command = ["bash", scenario.prefix / "share/reprise/reprise.sbatch", "disk/run", "--nodes", 3, "--", model]
    job = scenario.start_process(command, name="first", env=environment)
    require(poll_until(lambda: read_status("disk/run")["last_acknowledged_position"] > 100, 30), "no checkpoint")
    time.sleep(0.2)
    crash_machine([job], [disk], keeps_unsynced_writes=scenario.is_control)
    query = subprocess.run(
        [scenario.reprise, "status", "--run-directory", "disk/run"], capture_output=True, text=True, check=False
    )
    status = scenario.start_process(command, name="requeued", env={**environment, "SLURM_RESTART_COUNT": "1"}).poll(30)
    return (
        "interrupted" in query.stdout and status == 0,
        "the state `interrupted`, and status 0 of the requeued job",
        (
            f"{(query.stdout + query.stderr).splitlines()[:1]}, and status {status}:"
            f" {read_text('requeued.stderr').splitlines()[:1]}"
        ),
    )


run_scenario(check_requeue)
