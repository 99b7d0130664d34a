"""Bug: If rank 0 loses the disk of its outputs but keeps its run directory, the run succeeds without those outputs.

The mark of the delivered files is in the run directory, so the missing files count as removed by the user, and their
three intact copies are deleted.

Trigger: Separate disks, and `out/` is a scratch file system of its own. The run is stopped by SIGTERM, the scratch file
system of node 0 is replaced by an empty one, and the run is resumed.

Control: Node 0 loses its run directory too.
"""

import shutil

from harness.machines import NetworkMachines
from harness.processes import require, run_checked, stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, FILE_COUNT = 3, 150
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0.3]


def check_outputs(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("numbered_outputs.cpp")]
    machines = NetworkMachines(scenario, NODE_COUNT)
    output_directories = [scenario.create_directory(disk / "out") for disk in machines.disks]
    for node in range(NODE_COUNT):
        run_checked("mount", "-t", "tmpfs", "tmpfs", output_directories[node])
        machines.start_node(node, OPTIONS, command)
    wait_until(lambda: machines.get_acknowledged_position() > 60, "60 steps")
    statuses = stop_all(list(machines.agents.values()))
    require(set(statuses) == {143}, f"the stop gave the statuses {statuses}")

    run_checked("umount", output_directories[0])
    run_checked("mount", "-t", "tmpfs", "tmpfs", output_directories[0])
    if scenario.is_control:
        shutil.rmtree(machines.disks[0] / "run")
    for node in range(NODE_COUNT):
        machines.start_node(node, [*OPTIONS, "--resume"], command)
    statuses = wait_for_all(machines.agents.values())
    file_counts = [len(list(directory.glob("*.txt"))) for directory in output_directories]
    return (
        set(statuses) == {0} and FILE_COUNT in file_counts,
        f"status 0 and {FILE_COUNT} files on one machine",
        f"statuses {statuses} and the file counts {file_counts}",
    )


run_scenario(check_outputs)
