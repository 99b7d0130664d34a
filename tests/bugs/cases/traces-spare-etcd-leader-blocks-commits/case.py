"""Bug: A spare that leads etcd and whose link drops large packets stops all commits. The run fails after 5 minutes.

Trigger: `reprise node --spares 1` on 3 machines. Once etcd has its three members, the switch port of the spare gets the
MTU 1450, so full-size packets are dropped.

Control: The spare is cut off entirely.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SPARE_NODE, TIMEOUT_SECONDS = 3, 2, 70


def check_checkpoints(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "2000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        # With segmentation offload, a virtual link does not apply its MTU.
        run_checked("ip", "-n", f"node{node}", "link", "set", "eth0", "gso_max_segs", 1)
        machines.start_node(node, ["--spares", 1, "--workers", 1], command)
    wait_until(lambda: len(machines.read_status(0).get("etcd_nodes", [])) == 3, "three etcd members")
    position = machines.get_acknowledged_position()
    wait_until(lambda: machines.get_acknowledged_position() > position, "a checkpoint")
    require(machines.read_status(0)["etcd_nodes"][0] == SPARE_NODE, f"node {SPARE_NODE} has not founded etcd")
    if scenario.is_control:
        machines.set_cut([SPARE_NODE], list(range(SPARE_NODE)))
    else:
        run_checked("ip", "link", "set", f"port{SPARE_NODE}", "mtu", 1450)
    time.sleep(5)  # A checkpoint whose record had arrived may still be acknowledged.
    position = machines.get_acknowledged_position()
    has_checkpoint = poll_until(lambda: machines.get_acknowledged_position() > position, TIMEOUT_SECONDS, 0.2)
    status = machines.read_status(0)
    return (
        has_checkpoint,
        f"a new checkpoint within {TIMEOUT_SECONDS} s",
        f"{'one' if has_checkpoint else 'none'}; spares {status['spares']}, etcd on {status['etcd_nodes']}, "
        f"{[line for line in machines.agents[0].error.splitlines() if 'etcd' in line][-1:]}",
    )


run_scenario(check_checkpoints)
