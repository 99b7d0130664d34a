"""Bug: SIGTERM to one node also ends all other survivors, if a quorum's agents are being restarted.

The signalled node sends its own stop to every node as the outcome of the run.

Trigger: `reprise node` on 5 machines. The agents of the nodes 0 to 2 are killed, and node 4 gets SIGTERM. These four
are then started again with the same command. Node 3 gets no signal.

Control: Node 4 gets SIGKILL.
"""

import signal
import time

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

NODE_COUNT, STEP_COUNT = 5, 400


def check_statuses(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), STEP_COUNT]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--workers", 1], command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    machines.kill_nodes([0, 1, 2])
    time.sleep(8)
    machines.agents[4].send_signal(signal.SIGKILL if scenario.is_control else signal.SIGTERM)
    machines.agents[4].wait_for_exit()
    time.sleep(2)
    for node in (0, 1, 2, 4):
        machines.start_node(node, ["--workers", 1], command)
    statuses = wait_for_all(machines.agents.values(), 60)
    return (
        select_outcome(statuses == [0] * NODE_COUNT, statuses[3] == 143),
        "status 0 on all nodes",
        f"{statuses}; node 3: {machines.agents[3].describe_result()}",
    )


run_scenario(check_statuses)
