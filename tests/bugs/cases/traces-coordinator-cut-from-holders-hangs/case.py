"""Bug: If only the coordinator is cut off from three adjacent nodes, the run hangs although all others reach them.

Trigger: `reprise node` on 7 machines. The links between node 0 and the nodes 3, 4 and 5 are cut.

Control: Node 0 is cut off from all nodes.
"""

import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, CUT_NODES, TIMEOUT_SECONDS = 7, [3, 4, 5], 60


def check_checkpoints(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "2000000"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--workers", 1], command)
    wait_until(lambda: machines.get_acknowledged_position() > 1000, "a checkpoint")
    machines.set_cut([0], list(range(1, NODE_COUNT)) if scenario.is_control else CUT_NODES)
    time.sleep(3)  # A checkpoint whose copies had arrived may still be acknowledged.
    position = machines.get_acknowledged_position()
    has_checkpoint = poll_until(lambda: machines.get_acknowledged_position() > position, TIMEOUT_SECONDS, 0.2)
    status = machines.read_status(0)
    return (
        has_checkpoint,
        f"a new checkpoint within {TIMEOUT_SECONDS} s",
        f"{'one' if has_checkpoint else 'none'}; active nodes {status['workers']}, message {status['message']!r}",
    )


run_scenario(check_checkpoints)
