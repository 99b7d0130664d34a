"""Bug: Promises: B3, F1, F13, F18; docs/network.md: if "the peer's machine answers no retransmission" for the failure
timeout, the run recovers.

Trigger: `reprise node` on 4 machines, default settings. The switch port of node 2 gets a smaller MTU (1450), so
full-size packets are dropped while

The control cuts that node off entirely.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, FAULTY_NODE, OBSERVATION_SECONDS = 4, 2, 70


def count_lines():
    return sum(read_text(f"node-{node}.stdout").count("\n") for node in range(NODE_COUNT))


def check_progress(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "1000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        # With segmentation offload, a virtual link does not apply its MTU.
        run_checked("ip", "-n", f"node{node}", "link", "set", "eth0", "gso_max_segs", 1)
        machines.start_node(node, [], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    time.sleep(0.5)
    if scenario.is_control:
        machines.set_cut([FAULTY_NODE], [node for node in range(NODE_COUNT) if node != FAULTY_NODE])
    else:
        run_checked("ip", "link", "set", f"port{FAULTY_NODE}", "mtu", 1450)
    time.sleep(1.5)
    line_count = count_lines()
    has_progress = poll_until(lambda: count_lines() > line_count + 100, OBSERVATION_SECONDS, 0.2)
    status = machines.read_status(0)
    return (
        has_progress,
        f"a recovery without node {FAULTY_NODE}, and further steps within {OBSERVATION_SECONDS} s",
        (
            f"{count_lines() - line_count} further steps; state {status['state']}, epoch {status['epoch']}, "
            f"message {status['message'][:100]!r}"
        ),
    )


run_scenario(check_progress)
