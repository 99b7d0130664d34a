"""Bug: SIGTERM to the three machines of one replica group loses named checkpoints. The run continues and ends with
status 0, and `--resume-from` then waits for ever.

Promises: P6, M1, M10.
Trigger: 6 machines with 8 MB of fields each, 8 named checkpoints, and links of 20 Mbit/s. Nodes 1, 3 and 5 get SIGTERM
with a notice of 100 s, and each machine vanishes when its agent exits. In the control, nodes 1, 2 and 3 do.
Cause: The agents serve copies for a fixed 20 s (src/cluster/agent.cpp:408), which suffices for the newest checkpoint
but not for the kept ones.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from reclaimed_cluster import ReclaimedCluster

NAMED_COUNT = 8


def check_branches(scenario: Scenario) -> Verdict:
    cluster = ReclaimedCluster(scenario, 6, [12, 4, NAMED_COUNT])
    cluster.start_nodes([], cluster.command)
    cluster.wait_for_checkpoint(13 * NAMED_COUNT + 10)
    cluster.cap_links("20mbit")
    exits = cluster.reclaim_machines([1, 2, 3] if scenario.is_control else [1, 3, 5], notice_seconds=100)
    is_exact, description = cluster.finish_run(110)
    if not is_exact:
        return False, "the sequential result on the other machines", f"{exits}, then {description}"
    (cluster.directory / "stdout").unlink()
    for index in list(cluster.agents):
        cluster.start_node(index, ["--resume-from", "step-4", "--startup-timeout", 5], cluster.command)
    cluster.expected_lines = cluster.expected_lines[1:]
    is_exact, description = cluster.finish_run(30)
    return (
        is_exact,
        "the sequential result from the checkpoint step-4",
        f"{exits}, a run with status 0, then {description}",
    )


run_scenario(check_branches)
