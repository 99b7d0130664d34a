"""Bug: Promises: F12 (a slow holder of copies does not stop checkpoints), F1, B3.

Trigger: `reprise node --spares 1` on 3 machines. The switch port of the spare gets the MTU 1450, so full-size packets
are dropped. The control cuts the spare off entirely.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SPARE_NODE, TIMEOUT_SECONDS = 3, 2, 60


def check_checkpoints(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "2000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        # With segmentation offload, a virtual link does not apply its MTU.
        run_checked("ip", "-n", f"node{node}", "link", "set", "eth0", "gso_max_segs", 1)
        machines.start_node(node, ["--spares", 1, "--workers", 1], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    require(machines.read_status(0)["spares"] == [SPARE_NODE], f"node {SPARE_NODE} is not the spare")
    if scenario.is_control:
        machines.set_cut([SPARE_NODE], [0, 1])
    else:
        run_checked("ip", "link", "set", f"port{SPARE_NODE}", "mtu", 1450)
    time.sleep(15)  # A checkpoint whose copies had arrived may still be acknowledged.
    position = machines.get_acknowledged_position()
    has_checkpoint = poll_until(lambda: machines.get_acknowledged_position() > position, TIMEOUT_SECONDS, 0.2)
    status = machines.read_status(0)
    return (
        has_checkpoint,
        f"a new checkpoint within {TIMEOUT_SECONDS} s",
        f"{'one' if has_checkpoint else 'none'}, in epoch {status['epoch']}; message {status['message']!r}",
    )


run_scenario(check_checkpoints)
