"""Bug: SIGTERM to the three machines that hold the copies of one replica group loses the acknowledged checkpoint. Their
agents exit with 143 after 28 to 46 s of a notice of 100 s. The other three then wait for ever, and nothing can be
resumed.

Promises: M1, M4, B3, and "its disk is no longer needed" of M3. The known limits allow a slow drain to become a failure,
but not a loss.
Trigger: 6 machines with 32 MB of fields each and links of 20 Mbit/s, the ratio of 1.6 GB to 1 Gbit/s. One copy of a
node's data needs 13 s. Nodes 1, 3 and 5 get SIGTERM, and each machine vanishes when its agent exits. In the control,
nodes 1, 2 and 3 do.
Cause: The links first carry a new checkpoint for the handover, which is abandoned after 8 s
(src/cluster/agent.cpp:259). The agents then serve copies for a fixed 20 s (:408), and exit whether or not a staying
node has the acknowledged packs.
"""

import time

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from reclaimed_cluster import ReclaimedCluster


def check_reclamation(scenario: Scenario) -> Verdict:
    cluster = ReclaimedCluster(scenario, 6, [12, 16])
    cluster.start_nodes([], cluster.command)
    cluster.wait_for_checkpoint(20)
    cluster.cap_links("20mbit")
    time.sleep(6)  # The fields change every 5 s.
    exits = cluster.reclaim_machines([1, 2, 3] if scenario.is_control else [1, 3, 5], notice_seconds=100)
    is_exact, description = cluster.finish_run(40)
    return is_exact, "the sequential result on the other machines", f"{exits}, then {description}"


run_scenario(check_reclamation)
