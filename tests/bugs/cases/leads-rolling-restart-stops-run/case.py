"""Bug: A restart of three agents, one after another, stops the run, although at most one agent is down at any time. The
restarted agents then wait for the first one, which has exited.

Promise: M14. docs/cluster.md lets signals to most nodes within 30 s stop the run, which contradicts it for this
sequence.
Trigger: For each machine in turn: SIGTERM, a wait for the agent's exit, and its start, as `systemctl restart` in a loop
does. The control also waits until the restarted node is a member again.
Cause: Coordinator::is_stop_requested (src/cluster/coordinator.cpp:323) counts a drained node as terminated until its
new agent has been admitted, and the stop is final.
"""

import signal
import time

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from reclaimed_cluster import ReclaimedCluster


def check_restarts(scenario: Scenario) -> Verdict:
    cluster = ReclaimedCluster(scenario, 3, [6, 0.5])
    cluster.start_nodes([], cluster.command)
    cluster.wait_for_checkpoint(20)
    for index in range(3):
        cluster.agents[index].send_signal(signal.SIGTERM)
        cluster.agents[index].poll(50)
        cluster.start_node(index, [], cluster.command)
        if scenario.is_control:
            wait_until(lambda: index in cluster.query_status((index + 1) % 3)["workers"], f"the return of node {index}")
    time.sleep(3)
    is_exact, description = cluster.finish_run(20)
    return is_exact, "status 0 and the sequential result", description


run_scenario(check_restarts)
