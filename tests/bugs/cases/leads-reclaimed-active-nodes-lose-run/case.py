"""Bug: SIGTERM to the three active machines of a run with four spares stops the run, and leaves the final checkpoint
only on those three. Their agents exit within a second. Once the cloud has taken the machines, no --resume is possible,
although `reprise drain` moves their 3 MB in seconds.

Promises: M4 (3 of 7 nodes), M3, S7. docs/running.md states the stop, but not that the checkpoint then depends on the
terminated machines.
Trigger: 7 machines, of which 4 are spares. Nodes 0, 1 and 2 get SIGTERM, and each machine vanishes when its agent
exits. No link or disk is slow. In the control, `reprise drain 0 1 2` removes the same machines.
Cause: Coordinator::is_stop_requested (src/cluster/coordinator.cpp:324) chooses a stop because the others may lack a
copy, and the final checkpoint is placed on the active nodes as usual. No spare gets a copy.
"""

from harness.machines import mount_disk
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from reclaimed_cluster import ReclaimedCluster

OPTIONS = ["--spares", 4]


def check_reclamation(scenario: Scenario) -> Verdict:
    cluster = ReclaimedCluster(scenario, 7, [6, 0.5])
    cluster.start_nodes(OPTIONS, cluster.command)
    cluster.wait_for_checkpoint(20)
    if scenario.is_control:
        prefix = mount_disk(cluster.get_disk(3), cluster.mount_point, cluster.mount_point)
        drain = scenario.start_process([*prefix, scenario.reprise, "drain", "--run-directory", "run", 0, 1, 2])
        require(drain.wait_for_exit().status == 0, f"the drain failed: {drain.describe_result()}")
    exits = cluster.reclaim_machines([0, 1, 2], notice_seconds=100)
    if poll_until(lambda: all(agent.poll() is not None for agent in cluster.agents.values()), 5):
        for index in list(cluster.agents):
            cluster.start_node(index, [*OPTIONS, "--resume", "--startup-timeout", 5], cluster.command)
    is_exact, description = cluster.finish_run(30)
    return (
        is_exact,
        "the sequential result on the spares, with --resume if the run stops",
        f"{exits}, then {description}",
    )


run_scenario(check_reclamation)
