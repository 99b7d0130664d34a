"""Bug: A stall of the `--checkpoint-directory` moves rank 0 away from its healthy machine, which stops the run.

Trigger: three machines with their own disks, of which only node 0 has the log that the program continues. The file
system of the shared `--checkpoint-directory` is frozen for 50 s. In the control, it is frozen for 20 s.
"""

import time

from harness.disk_image import DiskImage
from harness.processes import run_checked, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome


def run_steps(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    shared_disk = DiskImage(scenario.directory / "file-server")
    cluster = Cluster(scenario, 3)
    log_path = cluster.get_working_directory(0) / "log.txt"
    log_path.write_text("row of the previous job\n")
    cluster.start_nodes(["--checkpoint-directory", shared_disk.mount_point / "checkpoints"], command)
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "a checkpoint")
    run_checked("fsfreeze", "--freeze", shared_disk.mount_point)
    try:
        time.sleep(20 if scenario.is_control else 50)
    finally:
        run_checked("fsfreeze", "--unfreeze", shared_disk.mount_point)
    status = cluster.wait_for_exit(60)
    row_count = len(read_text(log_path).splitlines())
    outcome = select_outcome(status == 0 and row_count == 1001, status == 1)
    return outcome, "status 0, 1001 rows on node 0", format_outcome(cluster, status, f"{row_count} rows")


run_scenario(run_steps)
