"""Bug: Spares that join from further failure domains get no copy of any checkpoint, but the status calls the loss of
the first domain survivable. That loss takes all copies, and the run waits without limit.

Promises: M13, M11, M12.

Trigger: Three active machines are in one rack. `reprise resize` fixes their count, and four spares join from two other
racks. Ten checkpoints later, the first rack is lost.

Cause: A program's ReplicatedStore keeps the domains and the machine count from the start of its epoch, by which the
active nodes suffice. The join of a spare starts no epoch, while EpochMember::create_status() uses the present values.

Control: Without the resize, the joined machines become active.
"""

from growing_cluster import GrowingCluster
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_loss(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 7)
    cluster.start_machines([0, 1, 2], "--failure-domain", "east")
    cluster.wait_for_checkpoints(0)
    if not scenario.is_control:
        resize = cluster.start_client(0, "resize", "--nodes", 3).wait_for_exit()
        require(resize.status == 0, f"reprise resize failed: {resize.describe_result()}")
    cluster.join_machines([3, 4], "--failure-domain", "north")
    cluster.join_machines([5, 6], "--failure-domain", "west")
    cluster.wait_for_checkpoints(3, 10)
    claim = cluster.query_status(0).get("survivable_losses")
    cluster.kill_machines([0, 1, 2])
    status = cluster.finish_run(25)
    errors = [line for agent in cluster.agents.values() for line in agent.error.splitlines() if "intact" in line]
    return (
        status == 0 and cluster.list_distinct_lines() == cluster.expected_lines,
        f"status 0 and all lines after the loss of east, with the claim {claim}",
        f"status {status}: {''.join(errors[:1])[:220]}",
    )


run_scenario(check_loss)
