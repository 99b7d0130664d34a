"""The listed machines of a run, which restart with empty disks after the run has left them."""

from growing_cluster import GrowingCluster
from harness.processes import require, wait_for_all
from harness.scenario import Scenario

LISTED_NODES, JOINED_NODES = [0, 1], [2, 3]


def restart_drained_machines(scenario: Scenario, is_cut_off: bool) -> GrowingCluster:
    """Unless they are cut off, only one of them starts, which is no reason to begin a run at once."""
    cluster = GrowingCluster(scenario, 2, 4)
    cluster.start_machines(LISTED_NODES)
    cluster.wait_for_checkpoints(0)
    cluster.join_machines(JOINED_NODES)
    drain = cluster.start_client(2, "drain", *LISTED_NODES).wait_for_exit(90)
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(wait_for_all(map(cluster.agents.pop, LISTED_NODES)) == [143, 143], "the nodes were not drained")
    for index in LISTED_NODES:
        cluster.erase_disk(index)
    cluster.network.set_cut(LISTED_NODES, JOINED_NODES, is_cut_off)
    cluster.start_machines(LISTED_NODES if is_cut_off else LISTED_NODES[:1])
    cluster.wait_for_voter(0)
    return cluster
