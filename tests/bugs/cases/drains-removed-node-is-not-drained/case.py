"""Bug: `reprise drain` of a node that has been cut off for a few seconds returns 0 and does nothing. When the link
returns, the same agent gets its vote, copies and tiles back.

Trigger: One of four machines is cut off until it has lost its vote, and is then drained, as the README advises for a
flapping link. members-drain-of-unreachable-node-is-undone drains it before it has lost its vote.

Control: The machine is reachable.
"""

from growing_cluster import GrowingCluster
from harness.processes import poll_until, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_drain(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 4, 4)
    cluster.start_machines([0, 1, 2, 3])
    cluster.wait_for_checkpoints(0, 2)
    cluster.network.set_cut([3], [0, 1, 2], not scenario.is_control)
    if not scenario.is_control:
        wait_until(lambda: 3 in cluster.query_status(0).get("removed", []), "the removal of node 3 from the quorum")
        cluster.wait_for_checkpoints(0, 2)
    drain = cluster.start_client(0, "drain", 3).wait_for_exit(20)
    cluster.network.set_cut([3], [0, 1, 2], False)
    if drain.status != 0:
        return True, "no success without a drain", drain.describe_result()
    agent = cluster.agents.pop(3)
    poll_until(lambda: agent.poll() is not None or 3 in cluster.query_status(0)["workers"], 25)
    actual = f"status {agent.poll()} on node 3, and the active nodes {sorted(cluster.query_status(0)['workers'])}"
    require(cluster.finish_run() == 0, "the run did not finish")
    expected = "status 143 on node 3, and the active nodes [0, 1, 2]"
    return actual == expected, expected, actual


run_scenario(check_drain)
