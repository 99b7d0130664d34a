"""Bug: If the coordinator's disk hangs, the run hangs without a message, although spares are ready.

Trigger: `reprise node --spares 2` on 5 machines. The file system of node 0 is frozen, so its writes block.

Control: All processes of node 0 are suspended instead.
"""

import time

from harness.disk_image import DiskImage, suspend_processes
from harness.machines import NetworkMachines
from harness.processes import poll_until, run_checked, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, FAULTY_NODE, TIMEOUT_SECONDS = 5, 0, 70


def check_checkpoints(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "2000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    disk = DiskImage(machines.disks[FAULTY_NODE])
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", 2, "--workers", 1], command)
    wait_until(lambda: len(machines.read_status(0).get("etcd_nodes", [])) == 3, "three etcd members")
    machines.wait_for_next_checkpoint()
    if scenario.is_control:
        suspend_processes([machines.agents[FAULTY_NODE]])
    else:
        run_checked("fsfreeze", "--freeze", disk.mount_point)
    try:
        time.sleep(5)  # A checkpoint whose copies had arrived may still be acknowledged.
        position = machines.get_acknowledged_position()
        has_checkpoint = poll_until(lambda: machines.get_acknowledged_position() > position, TIMEOUT_SECONDS, 0.2)
        status = machines.read_status(1)
    finally:
        if not scenario.is_control:
            run_checked("fsfreeze", "--unfreeze", disk.mount_point)
    return (
        has_checkpoint,
        f"a new checkpoint within {TIMEOUT_SECONDS} s",
        f"{'one' if has_checkpoint else 'none'}, in epoch {status['epoch']}; message {status['message']!r}",
    )


run_scenario(check_checkpoints)
