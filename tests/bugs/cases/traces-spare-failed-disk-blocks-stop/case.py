"""Bug: After the disk of a spare has failed, the run takes no checkpoint, and SIGTERM does not stop it.

Trigger: `reprise node --spares 1` on 3 machines. The file system of the spare starts to return EIO. Then every node
gets SIGTERM.

Control: The processes of the spare die together with its disk.
"""

import signal
import time

from harness.disk_image import DiskImage
from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SPARE_NODE, TIMEOUT_SECONDS = 3, 2, 60


def check_stop(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "2000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    disk = DiskImage(machines.disks[SPARE_NODE])
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", 1, "--workers", 1], command)
    wait_until(lambda: len(machines.read_status(0).get("etcd_nodes", [])) == 3, "three etcd members")
    machines.wait_for_next_checkpoint()
    if scenario.is_control:
        machines.kill_nodes([SPARE_NODE])
    disk.discard_unsynced_writes()
    time.sleep(3)
    for agent in machines.agents.values():
        agent.send_signal(signal.SIGTERM)
    statuses = wait_for_all([machines.agents[node] for node in range(SPARE_NODE)], TIMEOUT_SECONDS)
    return (
        statuses == [143, 143],
        f"status 143 on the active nodes within {TIMEOUT_SECONDS} s",
        f"statuses {statuses}, message {machines.read_status(0)['message'][:200]!r}",
    )


run_scenario(check_stop)
