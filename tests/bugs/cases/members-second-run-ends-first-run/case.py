"""Bug: A second run on empty disks ends the first one, which has all the work.

Trigger: Two of three listed machines are drained, and restart with empty disks while they are cut off. A further
machine joins through one of them. The cut then heals. In the control, no machine joins the second run.
"""

import time

from growing_cluster import GrowingCluster
from harness.processes import require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

DRAINED_NODES, FIRST_RUN_NODES, LATE_NODE = [0, 1], [2, 3], 4
OPTIONS = ["--startup-timeout", 5]


def check_first_run(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 3, 5)
    cluster.start_machines([0, 1, 2], *OPTIONS)
    cluster.wait_for_checkpoints(0)
    cluster.join_machines([3], *OPTIONS)
    drain = cluster.start_client(2, "drain", *DRAINED_NODES).wait_for_exit(90)
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(wait_for_all(map(cluster.agents.pop, DRAINED_NODES)) == [143, 143], "the nodes were not drained")
    for index in DRAINED_NODES:
        cluster.erase_disk(index)
    cluster.network.set_cut([*DRAINED_NODES, LATE_NODE], FIRST_RUN_NODES)
    cluster.start_machines(DRAINED_NODES, *OPTIONS)
    cluster.wait_for_voter(0)
    if not scenario.is_control:
        cluster.start_machines([LATE_NODE], *OPTIONS)
        wait_until(lambda: "has joined" in cluster.read_log(0), "the join of the second run")
    time.sleep(2)
    cluster.network.set_cut([*DRAINED_NODES, LATE_NODE], FIRST_RUN_NODES, False)
    time.sleep(15)
    cluster.gate_path.touch()
    statuses = dict(zip(cluster.agents, wait_for_all(cluster.agents.values(), 90)))
    return (
        [statuses[index] for index in FIRST_RUN_NODES] == [0, 0],
        "status 0 on the nodes 2 and 3 of the first run",
        f"{statuses}: {cluster.agents[2].error.strip().splitlines()[-1:]}",
    )


run_scenario(check_first_run)
