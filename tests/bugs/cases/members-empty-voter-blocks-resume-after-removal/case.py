"""Bug (K28): Once a run has lost a node for good, --resume after a total outage waits without limit if one disk is
empty, although all voters are present.

Promise: K1. docs/recovery.md: --resume continues with up to two disks lost.

Trigger: One of four machines is lost and leaves the quorum. The other three lose power, and one gets a new disk.

Cause: can_form_epoch() counts an empty disk only if every node is present, removed ones included.

Control: The disk is not replaced.
"""

from growing_cluster import GrowingCluster
from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 4, 4)
    cluster.start_machines([0, 1, 2, 3])
    cluster.wait_for_checkpoints(0)
    cluster.kill_machines([3])
    wait_until(lambda: cluster.query_status(0)["removed"] == [3], "the removal of node 3")
    cluster.wait_for_checkpoints(0, 2)
    cluster.kill_machines([0, 1, 2])
    if not scenario.is_control:
        cluster.erase_disk(2)
    cluster.start_machines([0, 1, 2], "--resume")
    status = cluster.finish_run(42)
    is_exact = status == 0 and cluster.list_distinct_lines() == cluster.expected_lines
    return is_exact, "status 0 and all lines within 42 s", f"status {status}: {cluster.agents[0].error[:200]}"


run_scenario(check_resume)
