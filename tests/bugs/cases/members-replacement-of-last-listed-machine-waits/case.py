"""Bug: The empty replacement of the last listed machine never finds the run while that machine still has its vote. It
waits without limit, and its message advises steps that would start a second run.

Promises: M7, M8.

Trigger: Two machines join two listed ones, and one listed machine is drained. The other one is then lost, which leaves
two of three voters, and its replacement repeats its command.

Cause: Coordinator::notify_removed_node() tells only non-voters where the run is. An absent voter gets no notice, and an
empty disk knows no added node.

Control: The machine returns with its disk.
"""

from growing_cluster import GrowingCluster
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_replacement(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 4)
    cluster.start_machines([0, 1])
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([2, 3])
    drain = cluster.start_client(2, "drain", 1).wait_for_exit()
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(cluster.agents.pop(1).wait_for_exit().status == 143, "node 1 did not exit with status 143")
    cluster.kill_machines([0])
    if not scenario.is_control:
        cluster.erase_disk(0)
    cluster.wait_for_checkpoints(2, 3)
    cluster.start_machines([0])
    is_active = poll_until(lambda: 0 in cluster.query_status(2)["workers"], 35)
    return is_active, "a rank for node 0 within 35 s", cluster.query_status(0)["message"][:300] or "that"


run_scenario(check_replacement)
